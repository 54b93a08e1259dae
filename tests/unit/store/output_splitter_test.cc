#include "store/output_splitter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/error.h"
#include "store/limits.h"

namespace lazuli::store {
namespace {

std::string command(std::string_view body) { return fmt::format("\xff{}\xff", body); }

struct Split {
  explicit Split(std::string_view stream, size_t most_bytes = SIZE_MAX) {
    std::mt19937 random(most_bytes);
    auto splitter = make();
    while (!stream.empty()) {
      const std::string_view part = stream.substr(0, 1 + random() % most_bytes);
      stream.remove_prefix(part.size());
      splitter->append(part);
      auto next = make();
      next->resume(splitter->files(), pages.size(), splitter->last_page());
      splitter = std::move(next);
    }
    pages.push_back(splitter->last_page());
    files = splitter->files();
  }

  std::unique_ptr<OutputSplitter> make() {
    return std::make_unique<OutputSplitter>([this](std::string_view bytes) { output += bytes; },
                                            [this](std::string_view page) { pages.emplace_back(page); });
  }

  // From the pages that it lists.
  [[nodiscard]] std::string contents(const Files::File& file) const {
    std::string bytes;
    for (const Files::Span& span : file.spans()) {
      for (uint64_t page = span.first(); page < span.end(); ++page) {
        for_each_piece(pages.at(page), [&](uint32_t number, std::string_view piece) {
          if (number == file.number()) bytes += piece;
        });
      }
    }
    return bytes;
  }

  std::string output;
  std::vector<std::string> pages;
  Files files;
};

TEST(OutputSplitter, GoesOnFromAnyByte) {
  const std::string stream =
      "a" + command("") + command("w00001./x") + command("s00001") + "b" + command("") + command("s") + "c";
  const Split split(stream, 1);
  EXPECT_EQ(split.output,
            "a\xff"
            "c");
  ASSERT_EQ(split.files.list_size(), 1);
  EXPECT_EQ(split.files.list(0).path(), "x");
  EXPECT_EQ(split.contents(split.files.list(0)), "b\xff");
  EXPECT_EQ(split.output.size() + split.files.other_bytes(), stream.size());
}

TEST(OutputSplitter, PagesDoNotDependOnTheCuts) {
  // Each length leaves another remainder at the first page's end.
  for (size_t first = kChunkBytes - 20; first <= kChunkBytes; ++first) {
    const std::array<std::string, 2> texts{std::string(first, 'x'), std::string(kChunkBytes + 5, 'y')};
    const std::string stream = command("w00001x") + command("w00002y") + command("s00001") + texts[0] +
                               command("s00002") + texts[1] + command("s00001") + "!";
    const Split whole(stream);
    const Split cut(stream, 500'000);
    EXPECT_TRUE(whole.pages == cut.pages);
    EXPECT_TRUE(cut.contents(cut.files.list(0)) == texts[0] + "!");
    EXPECT_TRUE(cut.contents(cut.files.list(1)) == texts[1]);
  }
}

TEST(OutputSplitter, TheListOfFilesDoesNotGrowWithTheWrites) {
  // A turn through these files fills three pages, so each file skips two.
  constexpr size_t kFiles = 30'000;
  constexpr size_t kTurns = 8;
  const auto line = [](size_t file, size_t turn) { return fmt::format("{:50}{:50}", file, turn); };
  std::string stream;
  for (size_t turn = 0; turn < kTurns; ++turn) {
    for (size_t file = 0; file < kFiles; ++file) {
      stream += command(fmt::format("a00001{:05}", file)) + command("s00001") + line(file, turn) +
                command("c00001");
    }
  }
  const Split whole(stream);
  size_t spans = 0;
  for (const Files::File& file : whole.files.list()) spans += file.spans_size();
  EXPECT_EQ(spans, kFiles + OutputSplitter::kMostFurtherSpans);
  for (const size_t file : {size_t{0}, kFiles / 2, kFiles - 1}) {
    std::string expected;
    for (size_t turn = 0; turn < kTurns; ++turn) expected += line(file, turn);
    EXPECT_EQ(whole.contents(whole.files.list(static_cast<int>(file))), expected);
  }
  EXPECT_TRUE(Split(stream, stream.size() / 2).files.SerializeAsString() == whole.files.SerializeAsString());
}

TEST(OutputSplitter, RefusesPathsThatAreNotOfAFileInTheFolder) {
  using namespace std::string_literals;
  for (const std::string& path : {""s, "."s, "/x"s, "../x"s, "a/../x"s, "a/"s, "a/."s, "a\0b"s,
                                  "a/.lazuli-get-1"s, std::string(256, 'x'), std::string(5000, '/')})
    EXPECT_THROW(Split(command("w00001" + path)), Error) << path;
}

}  // namespace
}  // namespace lazuli::store
