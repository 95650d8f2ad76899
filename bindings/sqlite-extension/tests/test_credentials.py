"""Namespaces, and the errors of read-only and revoked credentials."""

import sqlite3
import uuid
from urllib.parse import quote

import pytest

from support import Cluster, connect, query_value, wait_for_durability


def create_credential(cluster: Cluster, name: str, *options: str) -> tuple[str, str]:
    """Returns the ID of a new credential, and the URI of `name` with it."""
    credential_id = str(uuid.uuid4())
    cluster.run_command(
        "credential", "create", credential_id, "--output-dir", credential_id, *options
    )
    path = cluster.directory / credential_id / "cluster.toml"
    return credential_id, f"file:{quote(name)}?vfs=pagegate&cluster={quote(str(path))}"


def test_one_process_keeps_one_name_of_two_namespaces_apart(cluster: Cluster, name: str) -> None:
    uris = [cluster.build_uri(name), create_credential(cluster, name, "--namespace", "a")[1]]
    connections = [connect(uri) for uri in uris]
    for number, connection in enumerate(connections):
        connection.execute(f"CREATE TABLE item AS SELECT {number} AS number")
        wait_for_durability(connection)
    assert [query_value(it, "SELECT number FROM item") for it in connections] == [0, 1]
    assert cluster.recover_rows(name, "SELECT number FROM item") == ["0"]


def test_a_read_only_credential_cannot_join_a_generation_of_its_process(
    cluster: Cluster, name: str
) -> None:
    owner = connect(cluster.build_uri(name))
    _, uri = create_credential(cluster, name, "--read-only")
    with pytest.raises(sqlite3.OperationalError, match="is read-only") as error:
        connect(uri).execute("CREATE TABLE item (id)")
    assert error.value.sqlite_errorname == "SQLITE_PERM"
    owner.execute("CREATE TABLE item (id)")
    wait_for_durability(owner)


def test_a_revoked_credential_fails_with_the_cause(cluster: Cluster, name: str) -> None:
    credential_id, uri = create_credential(cluster, name)
    connection = connect(uri)
    connection.execute("CREATE TABLE item (id)")
    wait_for_durability(connection)
    cluster.run_command("credential", "revoke", credential_id)
    message = f'credential "{credential_id}" is revoked'
    with pytest.raises(sqlite3.OperationalError, match=message) as error:
        connect(uri.replace(quote(name), "other")).execute("CREATE TABLE item (id)")
    assert error.value.sqlite_errorname == "SQLITE_PERM"
    with pytest.raises(sqlite3.OperationalError, match=message):
        connect(uri).execute("INSERT INTO item VALUES (1)")
