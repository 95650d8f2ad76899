# The pager's cost on a shared connection

## Problem

A shared connection drops SQLite's cache between two databases. Each call therefore copies every page that it reads from cold memory, copies each written
page to the journal and to the staging buffer, and then compares and checksums it. Page copies were 11.3% of [the host's profile](host-latency.md), the largest item.
A prototype with a patched pager had saved 4.5 to 4.8 us. The question is how much of that stock SQLite's public interfaces allow.

## Roofline

The same statements on one hot `:memory:` database cost 3.4 to 4.6 us in that prototype's measurements. A commit of `peak.toml` writes 1.67 pages, which have to be read from memory once:
0.7 us at 10 GB/s. With the comparison and the checksum, the computed floor of a call on its library thread is about 6 us. It measures 9 to 11 us on the machine below,
so a perfect pager would save 3 to 5 of the host's 17 to 22 us there. The goal needs the whole figure halved.

## Measurements

One process switched between the variants every 20 ms ([the patch](../experiments/pager-cost/README.md)), on a virtual machine with 32 AMD EPYC cores with AVX-512 and a load average of 50 to 110.
Each cell is the mean time of a call on its thread in us, over seven or eight windows of 6 s. Single windows differ by 1 us, and the means resolve about 0.2.

1,000 databases of 1 MiB at 150,000 commits/s:

| Mask | Variant, alone | Run 1 | Run 2 | Decision |
|--:|---|--:|--:|---|
| 0 | The product | 9.29 | 10.23 | |
| 2 | Without the first page's shared body | 9.80 | 10.83 | It stays: 0.55 |
| 8 | SQLite's own memory journal, which allocates four chunks for each page | 10.02 | 10.88 | The reused buffer stays: 0.7 |
| 8192 | Without the table of a database's eight most used pages | 9.63 | 10.61 | It stays: 0.35 |
| 4 | Search the whole page for shifts after an append | 9.26 | 10.36 | Not resolved |
| 32768 | No page predictor | 9.10 | 10.06 | Adopted for shared connections |
| 16384 | No copy to the journal: the upper bound of a journal that serves a rollback from the committed pages | 9.06 | 9.98 | No: 0.25 does not pay for a second rollback path |
| 32 | Fill an interior page's unused gap with zeros instead of copying it | 9.36 | 10.15 | No gain |
| 16416 | Both of those | 9.11 | 10.09 | No |
| 1 | Prefetch whole frequent pages one task ahead | 9.41 | 10.19 | No gain |
| 512 | The same at the start of the call | 9.21 | 10.05 | Not resolved |
| 1024 | The same directly before each copy | 9.25 | 9.99 | Not resolved |
| 2048 | Copy in a loop of 64 bytes instead of `memcpy` | 9.41 | 10.37 | No gain |

`xFetch` without any pinning (mask 64) cost 11.59 and 11.82 us against 11.47 and 11.65 in two further runs of three windows. SQLite does not map the pages of a write cursor.

Whether the prefetch hints still pay, with 2,000 databases at 180,000 commits/s:

| Mask | Without | Run 1 | Run 2 |
|--:|---|--:|--:|
| 0 | Nothing | 10.90 | 11.20 |
| 128 | The hint one task ahead | 10.69 | 11.09 |
| 256 | The hint at the start of the call | 10.78 | 11.06 |
| 384 | Both hints | 11.08 | 11.57 |
| 8576 | Both, and the table of pages | 11.62 | 12.00 |
| 32768 | The predictor | 10.76 | 10.94 |

Either hint is enough on this machine, and the second costs at most 0.2 us. Both stay, because the first gained 0.8 us [on other machines](call-executor.md#what-each-change-gained), and
only the second serves a call that runs on its caller's thread. The predictor was meant for own connections. It also ran on a shared one whenever a database's calls were
consecutive, and was 2.4% of the samples of a host with a backlog.

## Result

The three changes that were kept save 1.6 us together. The upper bounds of what remains add up to under 0.5. SQLite's copy of each page that it reads can be avoided only by changing pages in place,
which needs a patched pager or a process-wide `PCACHE2` that would also serve the application's other databases.

## Wrong guess

I expected 0.6 us from not reading interior pages, which are almost empty. A sequential copy is cheap once its first line has arrived, and the first line is the one that SQLite needs.
