// Passes descriptors from one process to another, one at a time. Neither call waits.
#pragma once

#include <utility>

#include "base/descriptor.h"

namespace lazuli {

// Its sending end and its receiving end. Nothing can go the other way. Throws Error.
std::pair<Descriptor, Descriptor> make_descriptor_pipe();
// Returns false if the system refuses.
bool send_descriptor(const Descriptor& pipe, const Descriptor& descriptor);
// The next that has been sent. It is not valid if there is none, or if the process has no room for it.
Descriptor receive_descriptor(const Descriptor& pipe);

}  // namespace lazuli
