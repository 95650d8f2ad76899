# Three build options of SQLite broke the extension

**Found by** the model tester of the `extension14` report (finds 2 to 4). `f4ccd7a` works with each.

| Option | How it showed | Cause | Fix |
|---|---|---|---|
| `SQLITE_OMIT_COMPILEOPTION_DIAGS` | `SIGSEGV` at `PRAGMA journal_mode`, or at a large statement journal | The entry of `sqlite3_compileoption_used` is null. | Such a build reports no option. |
| `SQLITE_MAX_FUNCTION_ARG` below 16 | Every open failed. | `like` was defined for counts above the limit. | The counts end at the limit. |
| `SQLITE_OMIT_FLAG_PRAGMAS` | "no such table" | The open could not discard its [placeholder schema](extension-open-during-commit.md), which had the real cookie. | The placeholder has another cookie. |

**Cost.** None. With the third option, the placeholder stays until the first statement that checks the cookie.

**Test.** `test_build_options_of_sqlite_are_supported`. Each of its options failed on its own before.
