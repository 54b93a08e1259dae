// A small SAT solver, for Cubes.hs: depth-first search, with two watched literals in each clause.
// As real solvers do, it reads DIMACS, and exits with 10 after printing a model, or with 20 if there is none.
#include <stdio.h>
#include <stdlib.h>

typedef struct {
  int *items, size, room;
} List;

static List clauses;   // Their literals, each clause ended by 0. The first two are watched.
static List trail;     // The literals that are true.
static List *watches;  // By literal, which may be negative: where the clauses that watch it begin.
static char *is_true;  // Likewise.
static double *blame;  // By variable: its part in recent conflicts.
static double next_blame = 1;
static int variables;

static void push(List *list, int item) {
  if (list->size == list->room) {
    list->room = 2 * list->room + 4;
    list->items = realloc(list->items, list->room * sizeof(int));
  }
  list->items[list->size++] = item;
}

static int assign(int literal) {
  if (is_true[-literal]) return 0;
  if (!is_true[literal]) push(&trail, literal);
  return is_true[literal] = 1;
}

static void note_conflict(const int *clause) {
  while (*clause) blame[abs(*clause++)] += next_blame;
  if ((next_blame *= 1.01) < 1e100) return;
  for (int v = 1; v <= variables; ++v) blame[v] /= next_blame;
  next_blame = 1;
}

// Follows the trail from there. Returns 0 at a conflict.
static int propagate(int from) {
  for (; from < trail.size; ++from) {
    const int failed = -trail.items[from];
    List *list = &watches[failed];
    for (int i = list->size - 1; i >= 0; --i) {
      int *clause = clauses.items + list->items[i];
      if (clause[0] == failed) clause[0] = clause[1], clause[1] = failed;
      if (is_true[clause[0]]) continue;
      int *other = clause + 2;
      while (*other && is_true[-*other]) ++other;
      if (*other) {
        clause[1] = *other, *other = failed;
        push(&watches[clause[1]], list->items[i]);
        list->items[i] = list->items[--list->size];
      } else if (!assign(clause[0])) {
        note_conflict(clause);
        return 0;
      }
    }
  }
  return 1;
}

static int search(int from) {
  if (!propagate(from)) return 0;
  int best = 0;
  for (int v = 1; v <= variables; ++v) {
    if (!is_true[v] && !is_true[-v] && (!best || blame[v] > blame[best])) best = v;
  }
  if (!best) return 1;
  const int height = trail.size;
  for (int sign = -1; sign <= 1; sign += 2) {
    assign(sign * best);
    if (search(height)) return 1;
    while (trail.size > height) is_true[trail.items[--trail.size]] = 0;
  }
  return 0;
}

// Returns 0 if the clauses of one literal or none already clash.
static int read_clauses(void) {
  int holds = 1;
  for (int start = 0, literal; scanf("%d", &literal) == 1;) {
    if (literal < -variables || literal > variables) exit(1);
    int place = start;
    while (place < clauses.size && clauses.items[place] != literal) ++place;
    if (place == clauses.size) push(&clauses, literal);
    if (literal) continue;
    const int *clause = clauses.items + start;
    if (clauses.size - start > 2) {
      push(&watches[clause[0]], start);
      push(&watches[clause[1]], start);
    } else if (!clause[0] || !assign(clause[0])) {
      holds = 0;
    }
    start = clauses.size;
  }
  return holds;
}

int main(void) {
  if (scanf(" p cnf %d %*d", &variables) != 1 || variables < 0) return 1;
  watches = (List *)calloc(2 * variables + 1, sizeof(List)) + variables;
  is_true = (char *)calloc(2 * variables + 1, 1) + variables;
  blame = calloc(variables + 1, sizeof(double));
  if (!read_clauses() || !search(0)) {
    puts("s UNSATISFIABLE");
    return 20;
  }
  printf("s SATISFIABLE\nv");
  for (int v = 1; v <= variables; ++v) printf(" %d", is_true[v] ? v : -v);
  puts(" 0");
  return 10;
}
