// Which job `resume --id` names.
#include "unit/store/data_world.h"

namespace lazuli::store {
namespace {

class Resuming : public testing::Test {
 protected:
  Resuming() {
    world.put("t", "table");
    old = submit("old");
    world.commit_snapshot(old);
    world.cancel(old);
  }
  Hash submit(const std::string& key) {
    Submission submission =
        Toy{.text = "forever input", .input = toy_bytes("in", kChunkBytes), .key = key}.submission();
    submission.data["t"] = 0;
    return world.run(world.admin(), world.admin().session->submit(submission, ""));
  }
  Hash resume(const std::string& key) {
    return world.run(world.admin(), world.admin().session->resume(old, {}, key));
  }

  DataWorld world{1, 1};
  Hash old;
};

TEST_F(Resuming, AKeyNamesTheSameJobWithDataAsInASubmission) {
  EXPECT_EQ(resume("old"), old);
  const Hash submitted = submit("submitted");
  EXPECT_EQ(resume("submitted"), submitted);
  const Hash resumed = resume("resumed");
  EXPECT_EQ(submit("resumed"), resumed);
  EXPECT_EQ(world.jobs().size(), 3);
}

TEST_F(Resuming, ARepeatGivesTheNewJobAfterAPutAndAfterTheOldOneIsDeleted) {
  const Hash heir = resume("new");
  const std::string longer_key = world.admin().session->receipt().repeat_key;
  world.put("t", "newer");
  EXPECT_EQ(resume("new"), heir);
  world.run(world.admin(), world.admin().session->remove(old));
  const size_t chunks = world.count(Kind::kChunk);
  EXPECT_EQ(resume("new"), heir);
  EXPECT_EQ(resume(longer_key), heir);
  EXPECT_EQ(world.count(Kind::kChunk), chunks);
  EXPECT_THAT(exit_of([&] { resume("other"); }), testing::HasSubstr("has been deleted"));
}

}  // namespace
}  // namespace lazuli::store
