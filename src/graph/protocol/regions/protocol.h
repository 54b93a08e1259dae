// The messages by which regions move. They need no pause, and each is one Item::Region. Not thread-safe.
//
//     reader                                     its source
//       |---- open: a piece, and a budget ---------->|   which seals the region, if it has yet to
//       |<--- redirect: a relay ---------------------|   or else:
//       |<--- manifest, with the ranges that follow -|
//       |<--- pieces --------------------------------|
//       |---- ask: a range ------------------------->|
//       |<--- pieces --------------------------------|
//       |<--- missing -------------------------------|   in place of any answer
//
// They carry no holds. A region's bases and exits are kept for as long as it is.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "graph/codec/regions/region.h"
#include "graph/names/links.h"

namespace lazuli::graph {

// Each is followed by the region's address.
enum class RegionStep : uint8_t { Open, Ask, Manifest, Pieces, Missing, Redirect };

// What a reader wants of a region of which it has only heard.
struct Opening {
  uint32_t piece = piece::kRoot;
  uint32_t span = 0;
  uint64_t budget_bytes = 0;  // For what lies below the piece, which comes in any case.
  bool takes_columns = false;
  bool is_awaited = false;
  bool is_direct = false;          // It must not be redirected.
  std::vector<ColumnRun> columns;  // To come too, if it has them.
  uint64_t reach_bytes = 0;        // On either side of what lies below the piece.

  void write(ByteWriter& out) const;
  static Opening read(ByteReader& in);
};

// Reading throws Error.
void write_label(ByteWriter& out, const Region::Label& label);
Region::Label read_label(ByteReader& in, Address address);
void write_range(ByteWriter& out, PieceRange range);
PieceRange read_range(ByteReader& in, uint32_t pieces);

// Gathers steps into few messages.
class RegionPost {
 public:
  RegionPost(Links& links, Host& host, size_t message_bytes)
      : links_(links), host_(host), message_bytes_(message_bytes) {}

  // Starts a step, whose body the caller writes. One that is not urgent never overtakes one that is.
  ByteWriter& add(PeerId to, RegionStep step, Address address, bool is_urgent = true);
  void flush();

 private:
  struct Boxes {
    ByteWriter urgent;
    ByteWriter bulk;
  };

  void send(PeerId to, Boxes& boxes, bool sends_bulk);
  std::string compressed(std::string message);

  Links& links_;
  Host& host_;
  size_t message_bytes_;
  std::map<PeerId, Boxes> boxes_;
  // The next reader often gets the same message.
  std::string last_plain_;
  std::string last_compressed_;
};

}  // namespace lazuli::graph
