# A valid database could not be opened again

**Found by** the model tester of the `rust` report (find 4). An earlier model review had recorded that a malformed schema cannot be repaired. The `like` case follows from find 7 of the `extension` report.

**How it showed.** The setup defined `power` with three arguments, and an index used it. Every later open failed with "database disk image is malformed".

The model tester of the `clients1` report found the same cause behind a corrupt index (find 3): a setup with `case_sensitive_like` maintained a partial index with the other `LIKE`, which stock SQLite refuses.

**Cause.** The library's own pragmas parsed the schema before the setup ran. SQLite tolerates an unknown function there, but not a known name with another number of arguments.

**Fix.** If that parse fails, the pragmas run with `SQLITE_DBCONFIG_WRITABLE_SCHEMA`, under which SQLite skips what it cannot parse, and the schema is parsed again after any setup. A schema that is
still malformed no longer fails the open: its statements report it, and `writable_schema` can repair it. The library defines its own `like` after the setup, and only if the setup has defined none,
because an exact definition hid one for any number of arguments.

If a parse fails after `case_sensitive_like` has been turned off, the library defines its deterministic `like` again. A first version did so only for calls without the raw connection, which the model tester
of the `clients2` report found (find 3). While the pragma is on, such a schema stays refused, although a long-lived stock connection would accept it and corrupt the index.
A write that followed the pragma in the same call still corrupted the index (the model tester of the `clients9` report, find 2b). A call that has compiled a write while it had the pragma on now parses the schema again before its commit,
and fails if that is malformed. Parsing at the pragma itself was rejected: it would refuse a call that only reads with it on. Test: `call_that_changes_case_sensitive_like_corrupts_no_index`.

The model tester of the `extension10` report noted that `writable_schema` bypassed that check, because the parse then ignores errors. In a later call it also skipped the index, so that even a write after `OFF` missed it. Stock SQLite 3.40.1
corrupts the index under `ON` with or without `writable_schema`, but not under `OFF`, where it does not parse again. On a connection that has run the pragma, each call that writes a table while `writable_schema` is or was on now gets the check, without that option.
A first version accepted any other defect of the schema, behind which the index was never parsed, and took the option that `VACUUM` sets for the application's. The model tester of the `extension14` report found both (finds 6 and 5).
The cost is one parse for such a call, and its refusal under `OFF`, or for any malformed schema, until `writable_schema` is off. Tests: `writable_schema_corrupts_no_index_with_like` and `vacuum_succeeds_after_case_sensitive_like_is_turned_off`.

Such a `like` that a closure defines is [refused](hidden-like-override.md).

**Alternative.** Running the setup first would still fail for the common setup that sets a pragma before it defines its functions.

**Cost.** A second parse and one `PRAGMA function_list` for each connection with a setup.

**Tests.** `schema_may_use_a_function_that_overloads_a_built_in_name`, `malformed_schema_can_be_opened_and_repaired`, `index_with_like_is_maintained_only_with_the_default_like` and `setup_may_define_like_for_any_number_of_arguments`.

The scripts of `clients2` 3 and `clients9` 2b pass. That of `clients4` 4 still shows that a connection which has used the pragma refuses to create such an index, as stock SQLite does.
