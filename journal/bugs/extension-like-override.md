# The application's `like` was ignored

**Found by** the model tester of the `extension` report (find 7).

**How it showed.** With an override for any number of arguments, a `DELETE ... NOT LIKE` removed a row that a local file keeps.

**Cause.** The extension defined `like` for exactly 2 and 3 arguments, which SQLite prefers.

**First fix.** It was defined as the weakest match that the API allows: for any number of arguments, in an encoding other than the database's. That had three defects.

- SQLite sets the planner's flag only on an exact match, so `LIKE 'prefix%'` used no index range. The model tester of the `clients2` report measured 35 ms against 0.12 ms for a prefix of 300,000 rows, in one run each.
- The connection that creates a UTF-16 database had its definition before the encoding was known, and it still won there.
- `PRAGMA case_sensitive_like` did not apply to a cached statement, because SQLite expires statements only when a definition is replaced. A model developer found that in `sqlite3CreateFunc`.

**Fix.** `define_weak_like` defines it for any number of arguments, calls it once, and changes one field of SQLite's private `FuncDef`: it sets `SQLITE_FUNC_LIKE` and clears the encoding. The definition then has the lowest score of `matchQuality` in every database. The offsets are first verified with `sqlite3_user_data` on a mock context, and the field must have the expected value. The structures are the same in 3.40.1 and 3.55.0. With another layout the definition stays an ordinary one, without index ranges. The pragma now expires the statements.

A recent SQLite reads the schema for that call, so during the open the file shows an empty one, which is then discarded.

**Regression.** The model tester of the `extension5` report (find 1) crashed the process with `WHERE like('a%')`: the planner reads two arguments of any function with that flag. The model tester of the `clients13` report (find 1) showed that a wrong count was an error only when the call ran. So `CHECK (like('a%'))` was stored, and every other client found the schema malformed. Each wrong count up to 16 now has a deleted definition, with which SQLite rejects the call as it compiles it (`test_like_with_a_wrong_argument_count_does_not_compile`; 17 is its expected failure). Each of those hides the application's definition for any number of arguments (the expected failure `test_like_of_the_application_takes_any_argument_count`; found by the model tester of the `clients6` report). No score of `matchQuality` avoids that: an exact count has at least 4, and any count at most 3.

**Cost.** A dependency on two private offsets. A statement that was prepared before the application defined `like` for 2 or 3 arguments keeps pagegate's. Stock SQLite does that only for a definition with any number of arguments or another encoding. The extension gets no call for a new definition, and SQLite expires statements only for an exact predecessor, which would hide the application's others (the expected failure `test_like_of_the_application_applies_to_a_cached_statement`).

**Tests.** `test_like_of_the_application_is_used`, `test_like_prefix_uses_an_index_range`, `test_like_pragma_applies_to_a_cached_statement` and `weak_like_equals_the_built_in_one`.

**Rejected.**

| Option | Why not |
|---|---|
| Only the API | Only `sqlite3RegisterLikeFunctions` sets the flag, on a definition for exactly 2 or 3 arguments in UTF-8. That has the highest score, and hides the others even when it is deleted. |
| Exact definitions that fail once a destructor reports an override | A driver that defines its functions only in UTF-16 could not override `like` at all. |
| No definition | [Another connection's pragma](../false-results.md) makes `LIKE` skip rows again. |
| A definition for each count from 4 to SQLite's limit, which would reject every wrong call | From 3.48 on the limit is 1,000. That took 70 KB and 5 to 6 ms for each connection on 3.53.2 and 3.55 (10 KB and 0.2 ms on 3.40.1), and SQLite walks all definitions for each `LIKE` that it compiles. |
| Undoing the change of the private field | Each remaining option above gives wrong rows, or a scan for a correct `LIKE`. This one only accepts an invalid call with more than 16 arguments. |
