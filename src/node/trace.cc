#include "node/trace.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

#include "code/code_place.h"
#include "node/tally.h"

namespace lazuli::node {
namespace {

std::string to_json_string(const std::string& text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

class Labels {
 public:
  explicit Labels(const code::Executable& executable) : executable_(executable) {}

  // What took most of an interval: a function, another activity, or nothing.
  std::string_view of(const wire::Timeline& timeline, int index) {
    constexpr std::array kActivities{"evaluating", "collecting", "communicating", "waiting for data",
                                     "other jobs"};
    const auto at = [&](const auto& values) { return index < values.size() ? values[index] : 0U; };
    const std::array shares{at(timeline.evaluating()), at(timeline.collecting()),
                            at(timeline.communicating()), at(timeline.waiting_for_data()),
                            at(timeline.waiting_for_turn())};
    const uint32_t mean = std::reduce(shares.begin(), shares.end()) / (1 + timeline.other_nodes());
    // The last interval is seldom full.
    if (mean < kLeastBusyThousandths && index + 1 < timeline.evaluating_size()) return {};
    const auto chief = std::ranges::max_element(shares) - shares.begin();
    if (chief != 0) return kActivities[chief];
    const auto [function, is_new] = functions_.try_emplace(at(timeline.places()));
    if (is_new) function->second = function_at(function->first, executable_);
    return function->second.empty() ? std::string_view(kActivities[0]) : function->second;
  }

 private:
  static constexpr uint32_t kLeastBusyThousandths = 100;

  const code::Executable& executable_;
  std::map<uint64_t, std::string> functions_;
};

// One slice for each stretch of intervals with one label.
void render_track(std::string& out, const wire::Timeline& timeline, int track, Labels& labels) {
  std::string name = timeline.node();
  if (timeline.other_nodes() > 0) name += fmt::format(" and {} more", timeline.other_nodes());
  const auto to = std::back_inserter(out);
  fmt::format_to(to, R"(,{{"ph":"M","name":"thread_name","pid":1,"tid":{},"args":{{"name":{}}}}})", track,
                 to_json_string(name));
  const uint64_t interval_us = timeline.interval_ns() / 1000;
  for (int first = 0, end = 0; first < timeline.evaluating_size(); first = end) {
    const std::string_view label = labels.of(timeline, first);
    while (end < timeline.evaluating_size() && labels.of(timeline, end) == label) ++end;
    if (label.empty()) continue;
    fmt::format_to(to, R"(,{{"ph":"X","name":{},"pid":1,"tid":{},"ts":{},"dur":{}}})",
                   to_json_string(std::string(label)), track, first * interval_us,
                   (end - first) * interval_us);
  }
}

void render_threads_at_work(std::string& out, const wire::Tally& total) {
  const Occupancy occupancy(total);
  for (size_t index = 0; index < occupancy.threads.size(); ++index) {
    fmt::format_to(std::back_inserter(out),
                   R"(,{{"ph":"C","name":"with work","pid":1,"ts":{},"args":{{"threads":{:.2f}}}}})",
                   index * occupancy.interval_ns / 1000, occupancy.threads[index]);
  }
}

}  // namespace

std::string render_trace(const wire::Tally& total, const code::Executable& executable) {
  std::string out = R"({"traceEvents":[{"ph":"M","name":"process_name","pid":1,"args":{"name":"job"}})";
  Labels labels(executable);
  int track = 0;
  for (const wire::Timeline& timeline : total.timelines()) render_track(out, timeline, ++track, labels);
  render_threads_at_work(out, total);
  return out + "]}\n";
}

}  // namespace lazuli::node
