# `set-address` overwrote a custom `listen`, and lost a concurrent update

**Found by** the model tester of the `operator9` report (finds 2 and 5). Behind a port mapping, a node failed at its next start. Of two commands at once, about one pair in 20 left an old address in a node's file.

**Cause.** Each `listen` that was no node's address counted as a wildcard. The lock covered only `cluster.toml`.

**Fix.** `listen` changes only if it is the previous address, or that port on every interface; otherwise the command says that it stays. The lock covers every file.

**Tests.** `listen_follows_the_address_unless_it_is_custom` and `set_address_changes_no_file_while_another_command_edits_them`. Both scripts pass.

**A variant.** `listen_follows_the_address_unless_it_is_custom` failed once: just after `add-node`, the command succeeded and left that node's file unchanged. By reading, it listed the files by a map that did not have the node yet.
It now also updates those of the nodes in `cluster.toml`. No test forces that order.
