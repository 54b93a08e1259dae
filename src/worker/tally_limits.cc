#include "worker/tally_limits.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

namespace lazuli::worker {
namespace {

void shorten(std::string& text, size_t most_bytes) {
  if (text.size() > most_bytes) text.resize(most_bytes);
}

void keep_dearest(google::protobuf::Map<uint64_t, double>& by_place) {
  if (by_place.size() <= kMaxPlaces) return;
  std::vector<std::pair<double, uint64_t>> cheapest;
  for (const auto& [place, seconds] : by_place) cheapest.emplace_back(seconds, place);
  std::ranges::sort(cheapest);
  cheapest.resize(cheapest.size() - kMaxPlaces);
  for (const auto& [seconds, place] : cheapest) by_place.erase(place);
}

}  // namespace

void keep_to_limits(wire::Tally& tally) {
  auto& notes = *tally.mutable_stats()->mutable_notes();
  while (notes.size() > kMaxNotes) notes.RemoveLast();
  for (std::string& note : notes) shorten(note, kMaxNoteBytes);
  for (wire::Timeline& timeline : *tally.mutable_timelines())
    shorten(*timeline.mutable_node(), kMaxNameBytes);
  keep_dearest(*tally.mutable_waits());
  keep_dearest(*tally.mutable_profile());
}

}  // namespace lazuli::worker
