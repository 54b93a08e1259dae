// Names every kind of Remote: an object that blocks whoever enters it, until its owner resolves it.
// Thread-safe.
//
// Note [Kinds of Remote]
// What treats them differently switches over all of them, so a new kind does not compile until it says what
// happens when it is entered (graph::Fetcher::want) and what a snapshot saves and restores in its place
// (graph::CrossingsWriter). Its owner answers for a lost peer and for a full node: see graph::Component.
#pragma once

#include <cstdint>
#include <optional>

#include "code/abi.h"
#include "code/object.h"

namespace lazuli::machine {

enum class RemoteKind : uint8_t {
  Placeholder,  // A value on another node.                        graph/names/placeholders.h
  Tripwire,     // A value that was fetched before it was needed.  Likewise
  Share,        // A spark that was lent in a bundle.              sched/remote/bundles.h
  Reference,    // A piece of a region.                            graph/codec/regions/reference.h
  TableWait,    // A table's wait for other nodes.                 table/courier.h
  FindingWait,  // A thunk that another node has claimed.          graph/hints/copies/findings.h
  StandIn,      // An import of a snapshot, until it is joined.    snapshot/heap_loader.h
  Receipt,      // Bytes in the cellar.                            machine/spill/objects.h
  BaleEntry,    // An object in a bale.                            Likewise
  Card,         // A region. It is never entered.                  graph/codec/regions/reference.h
};

// After its `raws` comes one more word, for its watchers.
constexpr Header remote_header(RemoteKind kind, uint32_t pointers, uint32_t raws) {
  return Header::make(Kind::Remote, abi::address(abi::Stub::Blocked), pointers, raws + 1,
                      static_cast<uint32_t>(kind));
}

// Gives nothing unless it is a Remote.
inline std::optional<RemoteKind> remote_kind(Value value) {
  if (value.is_evaluated()) return std::nullopt;
  const Header header = value.header();
  return header.kind() == Kind::Remote ? std::optional(static_cast<RemoteKind>(header.extra()))
                                       : std::nullopt;
}

}  // namespace lazuli::machine
