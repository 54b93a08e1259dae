// A sweep of toy programs, in which each row has an output of its own.
#pragma once

#include "store/row_ids.h"
#include "unit/store/world.h"

namespace lazuli::store {

struct ToySweep {
  static constexpr int kEndless = 1'000'000'000;

  uint32_t rows = 1000;
  int run_ms = 2;
  Toy common{.text = "input", .input = "for all"};
  std::map<uint32_t, int> other_run_ms;
  std::set<uint32_t> failing;
  std::set<uint32_t> with_chunks;

  [[nodiscard]] size_t output_bytes(uint32_t row) const {
    return with_chunks.contains(row) ? kMaxTailBytes + row : row % 997;
  }
  [[nodiscard]] std::string output(uint32_t row) const {
    return toy_output(common.text + ";", common.input, output_bytes(row));
  }

  [[nodiscard]] Submission submission() const {
    Submission made = common.submission();
    made.arguments.clear();
    for (uint32_t number = 1; number <= rows; ++number) {
      Row& row = made.rows.emplace_back();
      row.add_words(std::to_string(output_bytes(number)));
      row.add_words(std::to_string(other_run_ms.contains(number) ? other_run_ms.at(number) : run_ms));
      if (failing.contains(number)) row.add_words("error");
    }
    return made;
  }

  // The state of each row, from the first. It throws Error if a row is out of place, or has a wrong outcome.
  Task<std::vector<JobState>> read(Session& session, Hash id) const {
    std::vector<JobState> states;
    const Client::RowSink check = [&](const JobStatus& row, std::string_view bytes, const Files& /*files*/) {
      states.push_back(row.state());
      const uint32_t number = states.size();
      const bool is_right =
          row.state() == SAVED ? bytes == output(number) && !failing.contains(number) : bytes.empty();
      if (!is_right || row.id() != row_id(id, number).view() ||
          (failure_kind(row) == "error" && !failing.contains(number)))
        throw Error("row {} is wrong", number);
    };
    co_await session.rows(id, check);
    if (states.size() != rows) throw Error("the sweep has {} rows", states.size());
    co_return states;
  }
};

}  // namespace lazuli::store
