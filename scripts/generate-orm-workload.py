#!/usr/bin/env python3
"""Writes workloads/orm.toml, whose statements are as repetitive as those that an ORM generates."""

from pathlib import Path

PATH = Path(__file__).resolve().parent.parent / "workloads/orm.toml"
MODELS = [
    "achievement", "auction", "building", "clan", "contract", "craft", "dialogue", "equipment",
    "friend", "gift", "inventory", "mail", "mission", "mount", "notice", "party", "pet", "quest",
    "recipe", "skill", "ticket", "title", "trade", "vehicle",
]  # fmt: skip
ROWS_PER_MIB = 260
ROW_COUNT = f"(:scale * {ROWS_PER_MIB})"
ACCOUNT_COUNT = 200
COLUMNS = ["id", "account_id", "status", "quantity", "name", "attributes", "version", "updated_at"]
GENERATORS = {
    "row": '{ kind = "zipf", min = 0, max = 99999, exponent = 0.9 }',
    "account": f'{{ kind = "int", min = 1, max = {ACCOUNT_COUNT} }}',
    "amount": '{ kind = "int", min = 1, max = 100 }',
    "text": '{ kind = "text", min = 8, max = 24 }',
    "now": '{ kind = "sequence" }',
}
HEADER = """# Written by scripts/generate-orm-workload.py.
format = 1
name = "orm"
description = "An ORM on 24 models: 361 distinct statements, triggers, foreign keys and \
ANALYZE, at 150,000 transactions per second."
warmup_s = 10
duration_s = 60
actors_per_host = 2000
size_mib = { min = 5, max = 60, skew = 3.0 }
rate = { max = 75.0, head = 1.0, exponent = 0.0 }
"""


def format_list(key: str, statements: list[str]) -> str:
    return f"{key} = [\n" + "".join(f'  "{sql}",\n' for sql in statements) + "]\n"


def format_series(row_count: int) -> str:
    rows = f"SELECT 0 UNION ALL SELECT i + 1 FROM series LIMIT {row_count}"
    return f"WITH RECURSIVE series(i) AS ({rows})"


def list_schema_statements(model: str) -> list[str]:
    return [
        f"CREATE TABLE {model} (id INTEGER PRIMARY KEY, "
        "account_id INTEGER NOT NULL REFERENCES account, status INTEGER NOT NULL, "
        "quantity INTEGER NOT NULL CHECK (quantity >= 0), name TEXT NOT NULL, "
        "attributes TEXT NOT NULL, version INTEGER NOT NULL, updated_at INTEGER NOT NULL)",
        f"CREATE INDEX {model}_by_account ON {model} (account_id, status)",
        f"CREATE TRIGGER {model}_total AFTER UPDATE OF quantity ON {model} BEGIN "
        "UPDATE account SET total = total + new.quantity - old.quantity WHERE id = new.account_id; "
        "END",
    ]


def format_seed_statement(model: str) -> str:
    return (
        f"{format_series(ROWS_PER_MIB)} INSERT INTO {model} "
        f"SELECT (:step - 1) * {ROWS_PER_MIB} + i, 1 + (i * 7919 + :step) % {ACCOUNT_COUNT}, "
        "i % 4, 0, substr(:letters, 1 + i % 48, 16), "
        "json_object('level', i % 9, 'note', substr(:letters, 1 + i % 7, 80)), 1, 0 FROM series"
    )


def list_transactions(model: str) -> list[tuple[str, int, list[str]]]:
    """Returns each transaction's name, relative weight and statements."""
    columns = ", ".join(f"{model}.{column} AS {model}_{column}" for column in COLUMNS)
    row = f"{model}.id = :row * 7919 % {ROW_COUNT}"
    select = f"SELECT {columns} FROM {model}"
    update = f"UPDATE {model} SET version = version + 1, updated_at = :now,"
    return [
        ("load", 3, [
            f"{select} WHERE {row}",
            f"SELECT account.id, account.name, account.total FROM account JOIN {model} "
            f"ON {model}.account_id = account.id WHERE {row}",
        ]),
        ("list", 2, [
            f"SELECT count(*) AS count_1 FROM {model} WHERE account_id = :account",
            f"{select} WHERE account_id = :account AND status < 3 ORDER BY status, id LIMIT 10",
        ]),
        ("add", 3, [
            f"SELECT quantity, version FROM {model} WHERE {row}",
            f"{update} quantity = quantity + :amount WHERE {row}",
        ]),
        ("edit", 2, [
            f"SELECT name, attributes, version FROM {model} WHERE {row}",
            f"{update} name = :text WHERE {row}",
            f"{update} attributes = json_set(attributes, '$.level', :amount) WHERE {row} "
            "RETURNING version",
        ]),
        ("transfer", 1, [
            f"SELECT account_id, status FROM {model} WHERE {row}",
            f"{update} quantity = 0 WHERE {row}",
            f"{update} account_id = :account, status = (status + 1) % 4 WHERE {row}",
        ]),
        ("recreate", 1, [
            f"UPDATE {model} SET quantity = 0 WHERE {row}",
            f"DELETE FROM {model} WHERE {row}",
            f"INSERT INTO {model} ({', '.join(COLUMNS)}) VALUES (:row * 7919 % {ROW_COUNT}, "
            ":account, 0, 0, :text, json_object('level', 0, 'note', printf('%.80c', 'n')), "
            "1, :now) RETURNING id",
        ]),
    ]  # fmt: skip


def format_transaction(name: str, weight: int, statements: list[str]) -> str:
    text = f'\n[[transaction]]\nname = "{name}"\nweight = {weight}\n'
    if all(sql.startswith("SELECT") for sql in statements):
        text += "read_only = true\n"
    for parameter, generator in GENERATORS.items():
        if any(f":{parameter}" in sql for sql in statements):
            text += f"params.{parameter} = {generator}\n"
    return text + format_list("sql", statements)


def main() -> None:
    account = "CREATE TABLE account (id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE, "
    account += "total INTEGER NOT NULL)"
    schema = [account, *(sql for model in MODELS for sql in list_schema_statements(model))]
    accounts = f"{format_series(ACCOUNT_COUNT)} INSERT INTO account "
    accounts += "SELECT i + 1, 'account-' || i, 0 FROM series"
    parts = [
        HEADER,
        format_list("\nschema", schema),
        format_list("\n[[seed]]\nsql", [accounts]),
        '\n[[seed]]\nper_mib = true\nparams.step = { kind = "sequence" }\n',
        'params.letters = { kind = "text", min = 96, max = 96 }\n',
        format_list("sql", [format_seed_statement(model) for model in MODELS]),
        format_list("\n[[seed]]\nsql", ["ANALYZE"]),
    ]
    for rank, model in enumerate(MODELS, start=1):
        for action, weight, statements in list_transactions(model):
            parts.append(format_transaction(f"{action}_{model}", weight * 480 // rank, statements))
    parts.append(format_transaction("analyze", 1, [f"ANALYZE {MODELS[0]}_by_account"]))
    quantities = " + ".join(f"(SELECT sum(quantity) FROM {model})" for model in MODELS)
    parts.append('\n[[invariant]]\nname = "totals_match_quantities"\n')
    parts.append(f'sql = "SELECT sum(total) = {quantities} FROM account"\n')
    PATH.write_text("".join(parts))


if __name__ == "__main__":
    main()
