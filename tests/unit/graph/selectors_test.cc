// Selectors that another evaluator enters while a sealer looks through them.
#include <thread>

#include "graph/codec/packet.h"
#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

constexpr Header kSecond = Header::make(Kind::Selector, 0x2000'0040, 1, 0, 1);

// A blackhole's header would select field 0.
TEST(Selectors, OneThatIsEnteredMeanwhileGivesItselfOrItsOwnField) {
  Heaps heaps(1);
  const Value second = Value::small_word(2);
  const Value selector = heaps[0].make(kSecond, {heaps[0].pair(Value::small_word(1), second)});
  const std::jthread evaluator([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      machine::claim(selector, 1);
      machine::Machine::unclaim(selector, kSecond);
    }
  });
  for (int look = 0; look < 1'000'000; ++look) {
    const Value seen = follow_selectors(selector);
    ASSERT_TRUE(seen == selector || seen == second) << look;
  }
}

TEST(Selectors, TheCollectorReadsNoFieldThatTheRecordLacks) {
  Heaps heaps(1);
  const Value record = heaps[0].make(Header::make(Kind::Constructor, 0, 1, 1), {Value::small_word(1)}, {8});
  const heap::Handle selector = heaps[0].keep(heaps[0].make(kSecond, {record}));
  heaps[0].machine.heap().collect(true);
  EXPECT_EQ(selector.get().header(), kSecond);
}

}  // namespace
}  // namespace lazuli::graph
