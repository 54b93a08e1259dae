#include "cli/dashboard/timeline.h"

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>

namespace lazuli::cli {
namespace {

// Any other slice is named after the function that was being evaluated. The style sheet has their colours.
constexpr std::array kActivities{"evaluating", "collecting", "communicating", "waiting for data",
                                 "other jobs"};

struct Slice {
  std::string name;
  double start_us = 0;
  double length_us = 0;
};

struct Track {
  std::string name;
  std::vector<Slice> slices;
};

struct Timeline {
  std::map<int, Track> tracks;
  std::vector<std::pair<double, double>> threads;  // How many had work, from each time on.
  double end_us = 0;
};

Timeline read_timeline(std::string_view trace) {
  Timeline timeline;
  const Json parsed = Json::parse(trace);
  for (const Json& event : parsed.at("traceEvents")) {
    if (event.at("ph") == "X") {
      const Slice slice{event.at("name"), event.at("ts"), event.at("dur")};
      timeline.tracks[event.at("tid")].slices.push_back(slice);
      timeline.end_us = std::max(timeline.end_us, slice.start_us + slice.length_us);
    } else if (event.at("ph") == "C") {
      timeline.threads.emplace_back(event.at("ts"), event.at("args").at("threads"));
    } else if (event.at("name") == "thread_name") {
      timeline.tracks[event.at("tid")].name = event.at("args").at("name");
    }
  }
  return timeline;
}

void add_threads(Html& page, const Timeline& timeline) {
  double most = 1;
  double last = 0;
  std::string outline = "0,0";
  for (const auto& [time, threads] : timeline.threads) {
    outline += fmt::format(" {0:.4f},{1} {0:.4f},{2}", time / timeline.end_us, -last, -threads);
    most = std::max(most, last = threads);
  }
  page.add(R"(<span>threads with work, up to {}</span>)"
           R"(<svg class=threads viewBox="0 {} 1 {}" preserveAspectRatio=none>)"
           R"(<polygon class=activity0 points="{} 1,{} 1,0"/></svg>)",
           std::lround(most), -most, most, outline, -last);
}

void add_track(Html& page, const Track& track, double end_us) {
  page.add(R"(<span>{}</span><svg viewBox="0 0 1 1" preserveAspectRatio=none>)", track.name);
  for (const Slice& slice : track.slices) {
    const auto activity =
        (std::ranges::find(kActivities, slice.name) - kActivities.begin()) % kActivities.size();
    page.add(
        R"(<rect class=activity{} x="{}" width="{}" height="1"><title>{}, from {} for {}</title></rect>)",
        activity, static_cast<float>(slice.start_us / end_us), static_cast<float>(slice.length_us / end_us),
        slice.name, format_seconds(slice.start_us / 1e6), format_seconds(slice.length_us / 1e6));
  }
  page.add("</svg>");
}

}  // namespace

void add_timeline(Html& page, std::string_view trace) {
  const Timeline timeline = read_timeline(trace);
  if (timeline.end_us == 0) return page.add("<p class=quiet>Nothing has been recorded.</p>");
  page.add("<div class=timeline>");
  add_threads(page, timeline);
  for (const auto& [number, track] : timeline.tracks) add_track(page, track, timeline.end_us);
  page.add("<span></span><p class=axis><span>0</span><span>{}</span></p></div><p class=legend>",
           format_seconds(timeline.end_us / 1e6));
  for (size_t activity = 0; activity < kActivities.size(); ++activity)
    page.add("<span><i class=activity{}></i>{}</span>", activity, kActivities[activity]);
  page.add("</p>");
}

}  // namespace lazuli::cli
