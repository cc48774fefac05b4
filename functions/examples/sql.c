// Runs SQL on a database that is an object, with unchanged SQLite, and prints the rows:
//
//   {"argv": ["sql", "/shop/orders.db", "update stock set count = count - 1 where item = 7"]}
//
// SQLite locks the database by making a folder beside it. A query that only reads needs no lock, since an open file is a
// snapshot: name the database "file:/shop/orders.db?immutable=1".
#include <sqlite3.h>
#include <stdio.h>

// Sleeping takes no real time here, so this only bounds how often a locked database is tried again.
enum { PATIENCE_MS = 60000 };

static int print_row(void *unused, int count, char **values, char **names) {
  (void)unused, (void)names;
  for (int i = 0; i < count; i++) printf("%s%c", values[i] ? values[i] : "", i + 1 < count ? '|' : '\n');
  return 0;
}

int main(int argc, char **argv) {
  if (argc != 3) return fputs("usage: sql DATABASE STATEMENTS\n", stderr), 2;
  sqlite3 *database;
  int status = sqlite3_open_v2(argv[1], &database, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI, "unix-dotfile");
  if (status == SQLITE_OK) {
    sqlite3_busy_timeout(database, PATIENCE_MS);
    status = sqlite3_exec(database, argv[2], print_row, NULL, NULL);
  }
  if (status != SQLITE_OK) fprintf(stderr, "%s\n", sqlite3_errmsg(database));
  sqlite3_close(database);
  return status == SQLITE_OK ? 0 : 1;
}
