#include "sched/closure_name.h"

#include <gtest/gtest.h>

#include "sched/flat_value.h"
#include "unit/sched/site.h"

namespace lazuli::sched {
namespace {

using Outcome = Namer::Result::Kind;

struct NamingSite : Site {
  using Site::Site;

  Name name(Value free_variable, uint32_t number = 0) {
    const Namer::Result result = namer.name(thunk(number, free_variable));
    EXPECT_EQ(result.kind, Outcome::kNamed);
    return result.name;
  }

  Namer namer{machine, code};
};

class ClosureNameTest : public testing::Test {
 protected:
  NamingSite here_{0x1000};
  NamingSite there_{0x9000};
};

TEST_F(ClosureNameTest, AddressesAndSharingDoNotMatter) {
  const Value shared = here_.list(100);
  EXPECT_EQ(here_.name(here_.pair(shared, shared)),
            there_.name(there_.pair(there_.list(100), there_.list(100))));
}

TEST_F(ClosureNameTest, DataThatWasPartOfAnInputHasTheSameNameAsAResult) {
  const Value remembered = here_.pair(here_.list(100), here_.list(100));
  here_.name(remembered);
  const Namer::Result again = here_.namer.name(remembered);
  EXPECT_EQ(again.objects_read, 0);
  EXPECT_EQ(again.name, there_.namer.name(there_.pair(there_.list(100), there_.list(100))).name);
}

TEST_F(ClosureNameTest, CodeAndEveryFieldDo) {
  const Name name = here_.name(here_.list(100));
  EXPECT_NE(name, here_.name(here_.list(100), 1));
  EXPECT_NE(name, here_.name(here_.list(101)));
  heap::Heap& heap = here_.machine.heap();
  EXPECT_NE(here_.name(heap.make_word(INT64_MAX)), here_.name(heap.make_word(INT64_MAX - 1)));
  EXPECT_NE(here_.name(heap.make_bytes("0123456789")), here_.name(heap.make_bytes("0123456780")));
}

TEST_F(ClosureNameTest, CyclesThatUnfoldDifferentlyDiffer) {
  const auto ring = [](NamingSite& site, bool skips_first) {
    const Value second = site.pair(Value::small_word(2), {});
    const Value first = site.pair(Value::small_word(1), second);
    second.pointer(1) = skips_first ? second : first;
    return site.name(first);
  };
  EXPECT_EQ(ring(here_, false), ring(there_, false));
  EXPECT_NE(ring(here_, false), ring(here_, true));
}

TEST_F(ClosureNameTest, ADagIsReadOnceAndNotAsATree) {
  Value dag;
  for (int i = 0; i < 200; ++i) dag = here_.pair(dag, dag);
  EXPECT_LT(here_.namer.name(here_.thunk(0, dag)).words_read, 1000);
}

TEST_F(ClosureNameTest, RememberedNamesDoNotOutliveTheirAddresses) {
  for (int64_t length = 100; length < 110; ++length) {
    const heap::Handle list(here_.machine.heap(), here_.list(length));
    for (int i = 0; i < 2; ++i) here_.machine.heap().collect(true);
    EXPECT_EQ(here_.name(list.get()), there_.name(there_.list(length)));
  }
}

TEST_F(ClosureNameTest, LazyDataStandsInTheWayButAChainOfThunksDoesNot) {
  const Value lazy = here_.thunk(1, {});
  here_.name(lazy);
  const Namer::Result result = here_.namer.name(here_.thunk(0, here_.pair(lazy, {})));
  EXPECT_EQ(result.kind, Outcome::kOpen);
  EXPECT_EQ(result.open, std::vector{lazy});
  EXPECT_EQ(here_.namer.name(here_.thunk(0, here_.machine.make_remote(0, 0))).kind, Outcome::kOpen);
}

TEST_F(ClosureNameTest, AHugeInputIsGivenUpOn) {
  EXPECT_EQ(here_.namer.name(here_.thunk(0, here_.list(Namer::kMaxWords))).kind, Outcome::kTooLarge);
}

TEST_F(ClosureNameTest, AFlatValueMeansTheSameOnAnotherNode) {
  const Value bytes = here_.machine.heap().make_bytes("some text");
  const Value value =
      here_.pair(here_.list(20), here_.pair(bytes, here_.machine.heap().make_word(INT64_MIN)));
  const std::string flat = here_.values.write(value).value_or("");
  EXPECT_EQ(there_.name(there_.values.read(flat)), here_.name(value));
  EXPECT_THROW(there_.values.read(flat.substr(0, flat.size() - 1)), Error);

  EXPECT_FALSE(here_.values.write(here_.list(kMaxFlatBytes)));
  EXPECT_FALSE(here_.values.write(here_.pair({}, here_.machine.make_remote(0, 0))));
}

TEST_F(ClosureNameTest, AnArrayOfWordsIsFlatAtEveryWidth) {
  for (int bits = 0; bits < 55; ++bits) {
    const Value array = here_.machine.heap().allocate(Header::make(Kind::Array, 9));
    std::ranges::fill(array.pointers(), Value::small_word(-1));
    array.pointer(8) = Value::small_word(bits % 2 == 0 ? ~(int64_t{1} << bits) : int64_t{1} << bits);
    if (bits == 0) array.pointer(3) = Value::nullary(2);
    const std::string flat = here_.values.write(array).value_or("");
    EXPECT_EQ(there_.name(there_.values.read(flat)), here_.name(array));
    EXPECT_THROW(there_.values.read(flat.substr(0, flat.size() - 1)), Error);
  }
}

}  // namespace
}  // namespace lazuli::sched
