# `set-address` refuses addresses that the nodes have exchanged

**Found by** the model tester of the `operator13` report (find 3). After the manual's change of every address, the cluster ran on the edited files, and each `set-address` failed with "already has address".

**Cause.** The command changes one address, and the map may list none twice.

**Rejected.** Two fixes were rejected by reading, and not built. Giving the other node the first one's old address is wrong for a rotation of three, and a placeholder is wrong always: each process follows a changed address, so a healthy node would
become unreachable. One request for all addresses needs a new wire version.

**Fix.** The leader accepts an address that the map has for another node, if it already reaches this node there. The other node's entry is then outdated, and every file overrides it until
its own `set-address`. The test is `set_address_accepts_addresses_that_the_nodes_have_exchanged`.
