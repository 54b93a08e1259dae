// Measures a node's disk for Note [Usual room]. A node that restarts during a fault must not take that for
// the usual state, so the most room of the last day is kept in the file `disk-room`. One thread.
#pragma once

#include <filesystem>

#include "node/disk_room.h"

namespace lazuli::node {

// Its first reading is at least what the folder remembers.
DiskRoom::Gauge make_disk_gauge(const std::filesystem::path& folder, DiskRoom::Gauge spare_now);

}  // namespace lazuli::node
