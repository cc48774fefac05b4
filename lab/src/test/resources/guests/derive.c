// Runs the pairs of a step and a name in its argument "steps". What it learns is gathered, and "put" saves that.
#include <dirent.h>
#include <driftwood.h>
#include <fcntl.h>
#include <unistd.h>

static char learnt[1 << 16];
static size_t length;

static void list(const char *prefix) {
  static dw_entry entries[100];
  size_t count = dw_list(prefix, NULL, entries, 100);
  for (size_t i = 0; i < count; i++) length += (size_t)sprintf(learnt + length, "%s;", entries[i].key + strlen(prefix));
}

static void read_folder(const char *path) {
  DIR *folder = opendir(path);
  if (!folder) abort();
  for (struct dirent *entry; (entry = readdir(folder));) {
    if (entry->d_name[0] != '.') length += (size_t)sprintf(learnt + length, "%s;", entry->d_name);
  }
  closedir(folder);
}

static void edit(const char *path) {
  int file = open(path, O_WRONLY);
  if (file < 0 || write(file, "E", 1) != 1 || close(file)) abort();
}

// Reads a rendition that this function makes of "test/source" and of another object, or of a folder's listing.
static void render(const char *further) {
  char options[300];
  const char *step = further[strlen(further) - 1] == '/' ? "list" : "read";
  snprintf(options, sizeof options, "{\"steps\": \"%s %s output -\"}", step, further);
  length += dw_read(dw_open_rendition(DW_SELF, "test/source", options), 0, learnt + length, 100);
}

// Reads the names in a folder as the function "narrow" sees them, if need be through a rendition of its own.
static void render_narrowly(const char *folder, int is_nested) {
  char options[300];
  snprintf(options, sizeof options, "{\"steps\": \"%s %s output -\"}", is_nested ? "narrow" : "readdir", folder);
  length += dw_read(dw_open_rendition(is_nested ? DW_SELF : "narrow", "test/source", options), 0, learnt + length, 100);
}

static void run(const char *step, const char *name) {
  char path[200];
  char other[220];
  dw_info info;
  snprintf(path, sizeof path, "/%s", name);
  snprintf(other, sizeof other, "%s-moved", path);
  if (!strcmp(step, "read")) length += dw_read(dw_open(name), 0, learnt + length, 100);
  else if (!strcmp(step, "stat")) dw_stat(name, &info);
  else if (!strcmp(step, "list")) list(name);
  else if (!strcmp(step, "readdir")) read_folder(path);
  else if (!strcmp(step, "put")) dw_put(name, learnt, length, NULL);
  else if (!strcmp(step, "output")) dw_put(dw_arg_string("output"), learnt, length, NULL);
  else if (!strcmp(step, "render")) render(name);
  else if (!strcmp(step, "narrow")) render_narrowly(name, 0);
  else if (!strcmp(step, "nested")) render_narrowly(name, 1);
  else if (!strcmp(step, "delete")) dw_delete(name);
  else if (!strcmp(step, "lock")) dw_write_if(name, "", 0, DW_IF_ABSENT, NULL);
  else if (!strcmp(step, "edit")) edit(path);
  else if (strcmp(step, "rename") != 0 || rename(path, other)) abort();
}

int main(void) {
  char *steps = strdup(dw_arg_string("steps"));
  for (const char *step = strtok(steps, " "); step; step = strtok(NULL, " ")) run(step, strtok(NULL, " "));
  free(steps);
  fwrite(learnt, 1, length, stdout);
}
