# Errors in the manual

**Found by** the model tester of the `operator` report (three errors at its end), and by a model's comparison of the manual with the code.

**How it showed.** `docs/formats.md` had the old text of a ticket, and `docs/scale.md` and `docs/operations.md` sized disks differently. [The link error](oldest-sqlite-untested.md) with a system SQLite 3.40 has its own file.

**Cause.** The code had changed after the text was written.

**Fix.** The passages are rewritten. No test reads prose; `scripts/check-docs.py` checks the links.
