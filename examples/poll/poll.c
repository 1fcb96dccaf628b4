// Poll takes a vote for the player of the match, POST /7, and gives the count so far, GET /.
// A vote is an append, so a whole stadium can vote at once. It is in C since a call then takes a tenth of the time.
//
//   clang --target=wasm32-wasi -O2 -s -o poll.wasm examples/poll/poll.c
//   tidewater bucket match --writable votes/
#include <dirent.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { SHIRTS = 100 };

// fail exits with 1, so the caller gets 502 and nothing is written.
static void fail(const char *path) {
  perror(path);
  exit(1);
}

static void vote(const char *path) {
  int shirt;
  if (path == NULL || sscanf(path, "/%3d", &shirt) != 1 || shirt < 1 || shirt >= SHIRTS) {
    printf("Status: 400 Bad Request\nContent-Type: text/plain\n\nvote for a shirt, as in /7\n");
    return;
  }
  FILE *votes = fopen("/outbox/votes", "a");
  if (votes == NULL || fprintf(votes, "%d\n", shirt) < 0 || fclose(votes) != 0) {
    fail("/outbox/votes");
  }
  printf("Content-Type: text/plain\n\nthank you\n"); // which is sent only once the vote is on three boxes
}

// count reads every object in votes/. Each has the votes of many calls.
static void count(void) {
  long votes[SHIRTS] = {0};
  DIR *folder = opendir("/objects/votes");
  if (folder == NULL) {
    fail("/objects/votes");
  }
  for (struct dirent *entry; (entry = readdir(folder)) != NULL;) {
    if (entry->d_type != DT_REG) {
      continue;
    }
    char path[1100];
    snprintf(path, sizeof path, "/objects/votes/%s", entry->d_name);
    FILE *file = fopen(path, "r");
    if (file == NULL) {
      fail(path);
    }
    for (int shirt; fscanf(file, "%d", &shirt) == 1 && shirt > 0 && shirt < SHIRTS;) {
      votes[shirt]++;
    }
    fclose(file);
  }
  printf("Content-Type: text/csv\nCache-Control: public, max-age=2\n\n");
  for (int shirt = 1; shirt < SHIRTS; shirt++) {
    if (votes[shirt] > 0) {
      printf("%d,%ld\n", shirt, votes[shirt]);
    }
  }
}

int main(void) {
  if (strcmp(getenv("REQUEST_METHOD"), "POST") == 0) {
    vote(getenv("PATH_INFO"));
  } else {
    count();
  }
  return 0;
}
