// Fares answers /STATION with the fare to it: a Tidewater service in plain C, which speaks CGI.
//
//   clang --target=wasm32-wasi -O2 -s -o fares.wasm examples/fares/fares.c
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static void refuse(const char *status, const char *why) {
  printf("Status: %s\nContent-Type: text/plain\n\n%s\n", status, why);
}

// find_fare reads rows of a station and its fare in cents. It gives -1 if the station has none.
static int find_fare(FILE *fares, const char *station) {
  char name[64];
  int cents;
  while (fscanf(fares, " %63[^,],%d", name, &cents) == 2) {
    if (strcmp(name, station) == 0) {
      return cents;
    }
  }
  return -1;
}

int main(void) {
  const char *path = getenv("PATH_INFO");
  if (path == NULL || path[0] != '/') {
    refuse("404 Not Found", "ask for /STATION");
    return 0;
  }
  FILE *fares = fopen("/objects/fares.csv", "r"); // the object of that name in this service's own bucket
  if (fares == NULL) {
    perror("fares.csv"); // the publisher can read this at /-/stderr/…
    refuse("500 Internal Server Error", "there are no fares");
    return 0;
  }
  int cents = find_fare(fares, path + 1);
  fclose(fares);
  if (cents < 0) {
    refuse("404 Not Found", "no such station");
    return 0;
  }
  printf("Content-Type: application/json\n\n{\"cents\": %d}\n", cents);
  return 0;
}
