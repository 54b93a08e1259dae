// Note [Repeats]
// A job's id is a hash of all that was submitted, so the same key with newer data or code names a new job.
// But a client that has lost contact must be able to name the job that it tried to make, whatever has been
// put or pushed since. So a submission that takes anything from the store has an origin: a short hash of its
// content. Its id is a hash of its user, its key and that origin, and the key that a message asks the user to
// repeat carries the origin:
//
//     KEY@ORIGIN CHECK      without the space; the check digits tell it from a key that only looks so
//
// All tries then race for one id, and the job has the versions of the one that wins. A repeat may
// differ from it only in versions that the user left open, and is told if it does.
#pragma once

#include <string>
#include <string_view>

#include "base/hash.h"
#include "store/protocol.pb.h"

namespace lazuli::store {

// Takes the origin too, if the key carries one.
void set_key(Commit& commit, std::string_view key);
// For a commit that is otherwise complete. Empty if it takes nothing from the store.
std::string origin_of(std::string_view user, const Commit& commit);
// Those that earlier releases gave it, the empty one too. They know data only by its number.
std::vector<std::string> former_origins(std::string_view user, const Commit& commit);
std::string repeat_key(const Commit& commit);

const Source* find_source(const Program& program, std::string_view module);
bool has_same_own_code(const Program& job, const Commit& repeat);
// After a restore, or the loss of two disks, a number may be given to other bytes.
bool has_same_data(const JobRecord& job, const Commit& commit);
// Whether it has every version that the repeat names, and data of just the same names.
bool has_asked_versions(const JobRecord& job, const Commit& repeat);
// Throws StoreError (kRefused).
[[noreturn]] void refuse_other_work(const Hash& job);

}  // namespace lazuli::store
