// How a packet speaks of a region, in place of the value. Not thread-safe.
//
// A mention is a hold on the sender's card, like any reference. It also gives the sender's own address for
// the value, without a hold, as the first way to repair it: the variables of a loan have no other route.
#pragma once

#include <cstdint>
#include <optional>

#include "graph/codec/regions/region.h"

namespace lazuli::graph {

class Regions;
struct Tables;

struct RegionMention {
  Region::Label label;
  uint32_t piece = piece::kRoot;
  uint32_t span = 0;
  Address name;
  bool is_relayed = false;  // The reader is to ask the sender for its bytes. See Note [Common values].
  bool is_held = false;     // Only the first mention of a region in a packet is.
};

enum class Relaying : uint8_t { Never, IfCommon, Always };

// For a reference, or an evaluated object that is no immediate. It takes the reader's hold. Gives nothing if
// the value is no part of a region that the reader could get.
std::optional<RegionMention> mention_region(Tables& tables, Regions& regions, Value value, PeerId reader,
                                            Relaying relaying);
// Gives the object if this node has it, and otherwise a reference, whose route goes on with `route`. It reads
// no field of an ordinary object.
Value take_mention(Tables& tables, Regions& regions, const RegionMention& mention, PeerId sender,
                   Value route);
// A mention cannot replace a doomed hold if the sender's might lead back to this node. It is then kept as a
// second one, until the wave's outcome is known. See Note [Doomed garbage].
void settle_second_holds(Tables& tables, Regions& regions, bool are_first_dropped);

}  // namespace lazuli::graph
