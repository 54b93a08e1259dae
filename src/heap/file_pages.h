// Pages of a Region that show a file. They are private, so a write to one changes only this process's copy.
// Thread-safe.
#pragma once

#include "base/descriptor.h"
#include "heap/ranges.h"

namespace lazuli::heap {

// Puts the file's first bytes in place of a large object, which starts on a page. The file must be sealed
// against writes and shrinking, and be as long. Returns false if the system refuses: what the object held is
// then lost.
bool map_file(const Descriptor& file, Words object);
// Gives ordinary pages to every such object that starts in the range.
void unmap_files(Words range);
// A forked process will find the range cleared, but for those objects.
void wipe_on_fork(Words range);

}  // namespace lazuli::heap
