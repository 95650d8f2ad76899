// Commits in `main`, waits for a SIGTERM that it blocks only then, and commits in two exit handlers.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

int sqlite3_open_v2(const char *, void **, int, const char *);
int sqlite3_enable_load_extension(void *, int);
int sqlite3_load_extension(void *, const char *, const char *, char **);
int sqlite3_exec(void *, const char *, void *, void *, char **);
const char *sqlite3_errmsg(void *);

enum { CREATE_URI_FLAGS = 0x46 };
static void *db;
static const char *second_uri;

static void check_code(int code) {
  if (code != 0) printf("%s\n", sqlite3_errmsg(db));
}

static void run_sql(const char *sql) { check_code(sqlite3_exec(db, sql, NULL, NULL, NULL)); }

// Each commit of a filler follows another, and so waits for the backlog.
static void commit_last(void) {
  run_sql("INSERT INTO event VALUES ('last', NULL) RETURNING 1;"
          "INSERT INTO event VALUES ('filler', randomblob(1100000)) RETURNING 1");
  check_code(sqlite3_open_v2(second_uri, &db, CREATE_URI_FLAGS, NULL));
  run_sql("CREATE TABLE event AS SELECT 'second' AS name");
}

static void commit_first(void) {
  run_sql("INSERT INTO event VALUES ('first', NULL) RETURNING 1;"
          "INSERT INTO event VALUES ('filler', randomblob(1100000));"
          "SELECT pagegate_wait(pagegate_flush(), 300000)");
}

int main(int argument_count, char **arguments) {
  if (argument_count != 4) return 2;
  second_uri = arguments[2];
  atexit(commit_last);
  check_code(sqlite3_open_v2(":memory:", &db, CREATE_URI_FLAGS, NULL));
  sqlite3_enable_load_extension(db, 1);
  check_code(sqlite3_load_extension(db, getenv("PAGEGATE_EXTENSION"), NULL, NULL));
  check_code(sqlite3_open_v2(arguments[1], &db, CREATE_URI_FLAGS, NULL));
  run_sql("CREATE TABLE event AS SELECT 'main' AS name, NULL AS state;"
          "SELECT pagegate_wait(pagegate_flush(), 300000)");
  atexit(commit_first);

  sigset_t signals;
  int signal_number;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  // The command sends the signal while no thread waits for it.
  return system(arguments[3]) || (*arguments[3] && sigwait(&signals, &signal_number));
}
