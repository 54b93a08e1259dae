#include "node/blobs/vault.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <semaphore>

#include "base/file.h"

namespace lazuli::node {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class VaultTest : public testing::Test {
 protected:
  ~VaultTest() override { fs::remove_all(folder_); }

  void wait_for(const bool& is_done) {
    while (!is_done) {
      woken_.acquire();
      vault_.poll({});
    }
  }

  Hash write(const Hash& job, const std::string& name, const std::vector<std::string>& pieces) {
    const auto draft = vault_.begin({job, name}, /*is_copy=*/false, {});
    for (const std::string& piece : pieces) vault_.append(draft, piece, {});
    Hash written;
    bool is_done = false;
    vault_.finish(draft, [&](const Vault::Written& file) {
      written = file.hash;
      obstacle_ = file.obstacle;
      is_done = true;
    });
    wait_for(is_done);
    return written;
  }

  std::vector<std::string> read(const Hash& job, const std::string& name, const Hash& hash) {
    std::vector<std::string> found;
    for (std::optional bookmark = Bookmark(); bookmark;) {
      bool is_done = false;
      vault_.read({job, name}, hash, *bookmark, [&](const Vault::Read& read) {
        const Portion& portion = read.portion;
        found.insert(found.end(), portion.pieces.begin(), portion.pieces.end());
        obstacle_ = read.obstacle;
        bookmark = portion.next;
        is_done = true;
      });
      wait_for(is_done);
    }
    return found;
  }

  bool passes_check(const Hash& hash) {
    bool is_done = false;
    vault_.check({job_, "part"}, hash, 0, [&](const Vault::Read& read) {
      obstacle_ = read.obstacle;
      is_done = true;
    });
    wait_for(is_done);
    return obstacle_.empty();
  }

  [[nodiscard]] Twins paths(const Hash& job, const std::string& name) const {
    Twins found;
    for (const fs::path& folder : fs::directory_iterator(folder_)) {
      if (fs::exists(folder / job.hex())) found.push_back(folder / job.hex() / name);
    }
    return found;
  }

  const Hash job_ = Hash::of("job");
  const fs::path folder_ = fs::temp_directory_path() / ("vault-test-" + std::to_string(getpid()));
  std::counting_semaphore<> woken_{0};
  Vault vault_{{folder_, Hash::of("key")}, [this] { woken_.release(); }};
  std::string obstacle_;
};

TEST_F(VaultTest, GivesBackWhatItHides) {
  const Hash hash = write(job_, "part", {"a secret", "and another"});
  for (const fs::path& path : paths(job_, "part")) EXPECT_THAT(read_file(path), Not(HasSubstr("secret")));
  EXPECT_THAT(read(job_, "part", hash), ElementsAre("a secret", "and another"));
}

TEST_F(VaultTest, GivesALargeFileBackInPortions) {
  std::vector<std::string> pieces;
  for (char letter = 'a'; letter < 'k'; ++letter) pieces.emplace_back(1 << 20, letter);
  EXPECT_TRUE(read(job_, "part", write(job_, "part", pieces)) == pieces);
}

TEST_F(VaultTest, RefusesAFileWithAnyByteChangedOrMissing) {
  const Hash hash = write(job_, "part", {"one", "two"});
  const std::string sound = read_file(paths(job_, "part").at(0));
  for (size_t at = 0; at < sound.size(); ++at) {
    std::string changed = sound;
    changed[at] ^= 4;
    for (const std::string& damaged : {changed, sound.substr(0, at)}) {
      for (const fs::path& path : paths(job_, "part")) replace_file(path, damaged);
      EXPECT_THAT(read(job_, "part", hash), IsEmpty()) << at;
      EXPECT_NE(obstacle_, "");
    }
  }
}

TEST_F(VaultTest, ReadsPastDamageToEitherTwinButFindsItInACheck) {
  const Hash hash = write(job_, "part", {"one", "two"});
  ASSERT_EQ(paths(job_, "part").size(), 2);
  for (const fs::path& path : paths(job_, "part")) {
    EXPECT_TRUE(passes_check(hash));
    const std::string sound = read_file(path);
    replace_file(path, sound.substr(0, sound.size() - 1));
    EXPECT_THAT(read(job_, "part", hash), ElementsAre("one", "two"));
    EXPECT_FALSE(passes_check(hash));
    fs::remove(path);
    EXPECT_THAT(read(job_, "part", hash), ElementsAre("one", "two"));
    EXPECT_FALSE(passes_check(hash));
    replace_file(path, sound);
  }
}

TEST_F(VaultTest, RefusesAnotherJobsFile) {
  const Hash other = Hash::of("other");
  const Hash hash = write(job_, "part", {"same"});
  write(other, "part", {"same"});
  for (const fs::path& path : paths(job_, "part"))
    fs::copy_file(paths(other, "part").at(0), path, fs::copy_options::overwrite_existing);
  EXPECT_THAT(read(job_, "part", hash), IsEmpty());
  EXPECT_THAT(obstacle_, HasSubstr("not this job's"));
}

TEST_F(VaultTest, SaysWhyItCannotWrite) {
  replace_file(folder_, "no folder");
  write(job_, "part", {"one"});
  EXPECT_THAT(obstacle_, HasSubstr("Not a directory"));
}

}  // namespace
}  // namespace lazuli::node
