#include "cli/rows_file.h"

#include <gmock/gmock.h>

#include "cli/exit.h"

namespace lazuli::cli {
namespace {

using Rows = std::vector<std::vector<std::string>>;

Rows words_in(std::string_view text) {
  Rows rows;
  for (const store::Row& row : parse_rows(text, "rows.txt"))
    rows.emplace_back(row.words().begin(), row.words().end());
  return rows;
}

void expect_refusal(std::string_view text, const std::string& message) {
  EXPECT_THAT([&] { words_in(text); }, testing::ThrowsMessage<ExitError>(testing::HasSubstr(message)));
}

TEST(RowsFile, MeansTheSameHoweverItWasSaved) {
  const Rows rows{{"a", "1"}, {"b"}, {"b"}};
  for (const char* text : {"a 1\nb\nb\n", "a 1\nb\nb",
                           "\xef\xbb\xbf"
                           "a 1\r\nb\r\nb\r\n",
                           "a 1\rb\rb\r", "\n a\t1 \n \t\r\n\nb\nb\n\n"})
    EXPECT_EQ(words_in(text), rows) << text;
}

TEST(RowsFile, IsSplitAsAShellWouldWithoutExpanding) {
  EXPECT_EQ(words_in(R"('a b' "c \" \$ \n" d\ e '' x'y'"z" $HOME * ~ a#b 'it'\''s' ; |)"),
            (Rows{{"a b", R"(c " $ \n)", "d e", "", "xyz", "$HOME", "*", "~", "a#b", "it's", ";", "|"}}));
  EXPECT_EQ(words_in("''\n"), Rows{{""}});
}

TEST(RowsFile, RefusesABadRowByItsLine) {
  expect_refusal("a\r\n\r\n'b\r\nc'\r\n", "rows.txt, line 3: a ' is not closed");
  expect_refusal("a \"b\\\"\n", "line 1: a \" is not closed");
  expect_refusal("a\nb \\\nc\n", "line 2: it ends in a backslash");
  expect_refusal(std::string_view("\xff\xfe"
                                  "a\0\n\0",
                                  6),
                 "UTF-16");
  expect_refusal("a\n" + std::string(1 << 20, 'x'), "line 2: it has 1048576 bytes");
  expect_refusal(" \n\n", "has no rows");
}

TEST(RowsFile, ReadsBackWhatItWrites) {
  store::Row row;
  for (const char* word : {"\xef\xbb\xbf", "plain", "", "a b", "it's", "\"\\", "\t", "#"})
    row.add_words(word);
  EXPECT_EQ(words_in(line_of(row.words())), (Rows{{row.words().begin(), row.words().end()}}));
}

}  // namespace
}  // namespace lazuli::cli
