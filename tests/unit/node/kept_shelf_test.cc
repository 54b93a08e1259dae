#include "node/kept_shelf.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/file.h"

namespace lazuli::node {
namespace {

namespace fs = std::filesystem;

class KeptShelfTest : public testing::Test {
 protected:
  void SetUp() override {
    keep(1, "first");
    keep(2, "second");
  }
  void TearDown() override { fs::remove_all(folder_); }

  // Each of these is a new life of the node.
  void keep(uint64_t name, std::string_view result) const {
    const std::shared_ptr<KeptFile> file = KeptShelf(folder_).open(key_);
    file->work().add(0, {name}, result);
    file->save();
  }
  [[nodiscard]] std::string find(uint64_t name) const {
    return std::string(KeptShelf(folder_).open(key_)->work().find({name}).value_or("nothing"));
  }

  Hash key_ = Hash::of("job");
  fs::path folder_ = fs::path(testing::TempDir()) / fmt::format("lazuli-kept-{}", getpid());
  fs::path file_ = folder_ / key_.hex();
};

TEST(KeptShelf, Core17AllJobsShareOneRoomAndNoRecordFollowsAGap) {
  constexpr size_t kRoomBytes = 1 << 20;
  const std::string result(2000, 'x');
  KeptShelf shelf({}, kRoomBytes);
  std::vector<std::shared_ptr<KeptFile>> files;
  const auto fill_another = [&] {
    sched::KeptWork& work = files.emplace_back(shelf.open(Hash::of(std::to_string(files.size()))))->work();
    for (uint64_t name = 0; name < 1000; ++name) work.add(0, {name}, result);
    return work.records().size();
  };
  size_t bytes = 0;
  for (int job = 0; job < 5; ++job) bytes += fill_another();
  EXPECT_LE(bytes, kRoomBytes);
  const std::shared_ptr<KeptFile> last = files.back();
  EXPECT_GT(last->work().size(), 0);

  files.clear();
  EXPECT_FALSE(last->work().add(0, {5000}, result));
  EXPECT_GT(fill_another(), kRoomBytes / 3);
}

TEST_F(KeptShelfTest, WorkOutlivesRestarts) {
  EXPECT_EQ(find(1), "first");
  EXPECT_EQ(find(2), "second");
  KeptShelf(folder_).open(key_)->remove();
  EXPECT_EQ(find(1), "nothing");
}

TEST_F(KeptShelfTest, FlippedBit) {
  std::string contents = read_file(file_);
  contents[contents.find("second")] ^= 1;
  replace_file(file_, contents);
  EXPECT_EQ(find(1), "first");
  EXPECT_EQ(find(2), "nothing");
}

TEST_F(KeptShelfTest, TornWriteThenMoreWork) {
  fs::resize_file(file_, fs::file_size(file_) - 3);
  keep(3, "third");
  EXPECT_EQ(find(1), "first");
  EXPECT_EQ(find(2), "nothing");
  EXPECT_EQ(find(3), "third");
}

}  // namespace
}  // namespace lazuli::node
