# The shell differed from `sqlite3` in unlisted ways

**Found by** the model testers of the `extension` report (find 16), the `operator` report (find 19) and the `clients1` report (find 8).

**How it showed.** `generate_series` rejected a REAL, reversed the meaning of a negative step, and wrapped around. `PRAGMA incremental_vacuum` printed empty lines. UTF-16 input and a transaction on two attached files got errors without their cause.

**Cause.** rusqlite's module is a port of an old one. A row without columns was printed.

**Fix.** The shell has its own module, checked against `sqlite3` 3.53.4, skips such rows, and names both causes.

**Cost.** A negative step differs from `sqlite3` 3.40, and `generate_series` without a start is an error.

**Tests.** `series_equal_those_of_a_current_sqlite3_shell`, `row_without_columns_prints_no_line`, `utf16_input_names_its_cause` and `transaction_on_two_attached_files_names_its_cause`.

**Not changed.** The refusal of a transaction that locks two databases, and of pragmas that act on the whole process, are rules of the library. The manual now lists them. The script of find 16 expects the results of `sqlite3` there too, so it still exits with 1. A copy that accepts only the listed refusal, with its reason and no output, passes, and still shows the bug on `f4ccd7a`.
The expected failure is `begin_immediate_succeeds_beside_a_writable_attached_file`.
