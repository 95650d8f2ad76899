"""The functions that the library adds to its bundled SQLite, against those of better-sqlite3."""

import itertools
import json
import random

from support import Cluster

REFERENCE_PROGRAM = """
const db = new (require("better-sqlite3"))(":memory:");
const run = (sql) => {
  try {
    return db.prepare(sql).pluck().all();
  } catch (error) {
    return error.message;
  }
};
console.log(JSON.stringify(JSON.parse(require("fs").readFileSync(0)).map(run)));
"""
UNARY_FUNCTIONS = """
    acos acosh asin asinh atan atanh ceil ceiling cos cosh degrees exp floor ln log log10 log2
    radians sin sinh sqrt tan tanh trunc
""".split()  # noqa: SIM905
BINARY_FUNCTIONS = ["atan2", "log", "mod", "pow", "power"]
ARGUMENTS = [
    *["0", "-0.0", "1", "-1", "2", "10", "1000", "2.5", "-2.5", "0.25", "1e-300", "1e300", "9e999"],
    *["9223372036854775807", "-9223372036854775808", "NULL", "'7'", "' 2.5 '", "'x'", "x'31'"],
]


def query_reference(cluster: Cluster, queries: list[str]) -> list[list[str] | str]:
    """Returns the first column of each query's rows, or its error message."""
    output = cluster.run_program(["node", "-e", REFERENCE_PROGRAM], json.dumps(queries)).stdout
    results: list[list[str] | str] = json.loads(output)
    return results


def assert_same_rows(cluster: Cluster, name: str, values: list[str]) -> None:
    """Compares the types, and 13 digits of the numbers, of the column `v` of each query."""
    text = "typeof(v) || ' ' || iif(typeof(v) = 'real', printf('%.12e', v), quote(v))"
    queries = [f"SELECT {text} FROM ({query})" for query in values]
    script = "".join(f"{query}; SELECT '-';\n" for query in queries)
    *outputs, _ = cluster.run_command("sql", name, "--create", stdin=script).split("\n-\n")
    actual = dict(zip(values, (output.splitlines() for output in outputs), strict=True))
    assert actual == dict(zip(values, query_reference(cluster, queries), strict=True))


def test_math_functions_equal_those_of_sqlite(cluster: Cluster, name: str) -> None:
    calls = ["pi()", *(f"{f}({x})" for f, x in itertools.product(UNARY_FUNCTIONS, ARGUMENTS))]
    for function, x, y in itertools.product(BINARY_FUNCTIONS, ARGUMENTS, ARGUMENTS):
        # Versions of SQLite disagree on a base below 1, and on a second argument that is no number.
        if function != "log" or (x not in ["0.25", "1e-300"] and y != "x'31'"):
            calls.append(f"{function}({x}, {y})")
    assert_same_rows(cluster, name, [f"SELECT {call} AS v" for call in calls])


def test_percentile_functions_equal_those_of_sqlite(cluster: Cluster, name: str) -> None:
    generator, queries = random.Random(1), []
    for query_index in range(200):
        values = generator.choices(["NULL", *map(str, range(-3, 9)), "0.5", "1e9"], k=12)
        rows = ", ".join(f"({index}, {value})" for index, value in enumerate(values))
        fraction = generator.choice([0, 1, 0.5, round(generator.random(), 3)])
        call = generator.choice(
            [
                "median(column2)",
                f"percentile(column2, {fraction * 100})",
                f"percentile_cont(column2, {fraction})",
                f"percentile_disc(column2, '{fraction}')",
            ]
        )
        frame = f"{generator.randrange(4)} PRECEDING AND {generator.randrange(3)} FOLLOWING"
        if generator.random() < 0.5:
            row_count = query_index % 13
            queries.append(f"SELECT {call} AS v FROM (VALUES {rows}) WHERE column1 < {row_count}")
        else:
            window = f"OVER (ORDER BY column1 ROWS BETWEEN {frame})"
            queries.append(f"SELECT {call} {window} AS v FROM (VALUES {rows})")
    assert_same_rows(cluster, name, queries)


def test_percentile_errors_equal_those_of_sqlite(cluster: Cluster, name: str) -> None:
    calls = ["median('1')", "median(9e999)", "percentile(1, 101)", "percentile_cont(1, 'x')"]
    calls += ["percentile_disc(1, column1)"]
    queries = [f"SELECT {call} FROM (VALUES (0), (1))" for call in calls]
    for query, message in zip(queries, query_reference(cluster, queries), strict=True):
        command = [cluster.binary, "sql", name, "--create"]
        assert f"line 1: {message}" in cluster.run_program(command, query, check=False).stderr
