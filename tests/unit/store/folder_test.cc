#include "store/records/folder.h"

#include <gmock/gmock.h>
#include <sqlite3.h>

#include "base/file.h"
#include "base/temporary_folder.h"
#include "store/records/sqlite_files.h"

namespace lazuli::store {
namespace {

// In `mounts`, {0} stands for the folder that holds the replica's, which is named "data".
void claim_under(std::string_view mounts) {
  const TemporaryFolder temporary(testing::TempDir() + "folder-");
  const std::filesystem::path top = canonical(temporary.path());
  create_directory(top / "data");
  create_directory_symlink(top / "data", top / "link");
  replace_file(top / "mounts", fmt::format(fmt::runtime(mounts), top.string()));
  claim_folder(top / "link", top / "mounts");
}

TEST(ReplicaFolder, IsRefusedOnANetworkFileSystem) {
  for (const char* mounts :
       {"sda / ext4 rw\nhost:/ {0} nfs4 rw\n", "host:/ {0}/data lustre rw\nsda / ext4 rw\n",
        "sda {0} xfs rw\nhost: {0} fuse.sshfs rw\n"}) {
    EXPECT_THAT([&] { claim_under(mounts); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("is on a network file system")));
  }
}

TEST(ReplicaFolder, MayBeOnALocalDiskInsideOrBesideANetworkFileSystem) {
  EXPECT_NO_THROW(claim_under("host:/ / nfs rw\nsda {0} ext4 rw\n"));
  EXPECT_NO_THROW(claim_under("sda / ext4 rw\nhost:/ {0}/dat nfs rw\nhost:/ {0}/data/inner nfs rw\n"));
}

TEST(ReplicaFiles, TheTrialNoticesIfSqliteFreesItsLogIndex) {
  EXPECT_EQ(does_log_index_keep_room(), true);
  sqlite3_vfs* vfs = sqlite3_vfs_find(replica_vfs());
  const sqlite3_syscall_ptr ours = vfs->xGetSystemCall(vfs, "ftruncate");
  vfs->xSetSystemCall(vfs, "ftruncate", nullptr);
  EXPECT_EQ(does_log_index_keep_room(), false);
  vfs->xSetSystemCall(vfs, "ftruncate", ours);
}

}  // namespace
}  // namespace lazuli::store
