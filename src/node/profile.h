// Where a run's time and memory went, by the names of its program.
#pragma once

#include <map>
#include <string>

#include "code/code_place.h"
#include "worker/run.pb.h"

namespace lazuli::node {

// From seconds by place_in_code. The empty name has those of places in no function.
template <typename Seconds>
std::map<std::string, double> by_function(const Seconds& by_place, const code::Executable& executable) {
  std::map<std::string, double> sums;
  for (const auto& [place, time] : by_place) sums[function_at(place, executable)] += time;
  return sums;
}

// Gives the stats the functions and the kinds of data that took the most, the dearest first.
void name_profile(wire::Tally& tally, const code::Executable& executable);

}  // namespace lazuli::node
