// The optimiser's passes. Each is a file of its own, which opens with its rules. All but `normalise` take
// normal form (see terms.h), and all but `finish` give it. Those marked * need current occurrences, and spoil
// them.
#pragma once

#include <cstddef>

#include "core/core.h"

namespace lazuli::core {

// What the simplifier may do.
enum class Phase : uint8_t {
  Own,     // Leave the library alone but for combinators, so that none of its effects are exposed.
  Fusion,  // Fuse foldr with build, and inline neither.
  Main,    // Inline them.
  Last,    // Also use an existing constructor value instead of an equal one.
};

void swap_zips(Program& program);             // Takes and gives the front end's Core.
void fuse_drop_while(Program& program);       // Likewise.
void drop_counted_items(Program& program);    // Likewise.
void precompute_tables(Program& program);     // Likewise.
void split_definitions(Program& program);     // Likewise.
bool precompute_constants(Program& program);  // Says whether anything changed.
void normalise(Program& program);
void float_out(Program& program);                                  // *
void float_numbers(Program& program);                              // *
bool float_constant_branches(Program& program);                    // * Says whether anything changed.
void find_hidden_invariants(Program& program);                     // *
void float_in(Program& program);                                   // *
void simplify(Program& program, Phase phase);                      // *
bool expand_arities(Program& program);                             // * Says whether anything changed.
bool mark_one_shot_lambdas(Program& program);                      // * Says whether anything changed.
bool transform_static_arguments(Program& program);                 // * Says whether anything changed.
void copy_thunks(Program& program);                                // *
void remake_lists(Program& program);                               // *
bool defer_items(Program& program);                                // * Says whether anything changed.
bool fuse_vectors(Program& program);                               // * Says whether anything changed.
bool unroll_readers(Program& program);                             // * Says whether anything changed.
void localise_constants(Program& program);                         // *
void add_action_barriers(Program& program);                        // *
void split_workers(Program& program);                              // *
bool specialise_call_patterns(Program& program);                   // * Says whether anything changed.
bool split_early_exits(Program& program);                          // * Says whether anything changed.
void outline_failures(Program& program);                           // *
void add_eager_paths(Program& program);                            // *
void spell_out_strings(Program& program, size_t most_characters);  // Takes any Core.
void finish(Program& program);
void check_indices(Program& program);  // Takes and gives the front end's Core.

}  // namespace lazuli::core
