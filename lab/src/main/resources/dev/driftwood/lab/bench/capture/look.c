// Prints how many of the files 0.jpg, 1.jpg and so on, up to "count", are in the folder "path".

#include <driftwood.h>
#include <sys/stat.h>

int main(void) {
  int found = 0;
  for (int i = 0; i < dw_arg_integer("count", 0, 1000); i++) {
    char path[256];
    struct stat status;
    snprintf(path, sizeof path, "%s/%d.jpg", dw_arg_string("path"), i);
    found += stat(path, &status) == 0;
  }
  printf("%d", found);
}
