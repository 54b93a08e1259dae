// Writes results for records, and reads them back with the sharing that a flat value loses. One thread at a
// time, under Access. All its references are weak.
//
// A result may point to much that its spark only found, and that other results point to as well. So equal
// parts of what is read become one object, if they are large. A thunk is written with a number of its own, so
// all the records that hold it share one again, and no others do: two streams that merely look alike must not
// keep each other's cells.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "machine/machine.h"
#include "sched/closure_name.h"
#include "sched/code_numbers.h"

namespace lazuli::sched {

class RecordedValues : private heap::Roots {
 public:
  RecordedValues(machine::Machine& machine, const CodeNumbers& code);
  RecordedValues(const RecordedValues&) = delete;
  RecordedValues& operator=(const RecordedValues&) = delete;
  ~RecordedValues() override;

  // Like flatten().
  std::optional<std::string> write(Value value);
  // Of that, or of write_closed(). Throws Error on malformed bytes.
  Value read(std::string_view bytes);

 private:
  // A thunk, or an object from which enough words hang that are in no other part.
  struct Part {
    size_t start = 0;  // In the bytes.
    size_t end = 0;
    Name name;  // Of all that it reaches.
    bool is_thunk = false;
  };
  using Parts = absl::flat_hash_map<Name, Value>;

  // In the order of their starts.
  [[nodiscard]] std::vector<Part> find_parts(std::string_view bytes) const;
  [[nodiscard]] std::optional<Value> find(const Part& part) const;
  void sweep(heap::Collector& collector) override;

  machine::Machine& machine_;
  const CodeNumbers& code_;
  uint64_t last_number_ = 0;
  // Each has the old objects, and the young.
  std::array<absl::flat_hash_map<uint64_t, uint64_t>, 2> numbers_;
  std::array<Parts, 2> parts_;
};

}  // namespace lazuli::sched
