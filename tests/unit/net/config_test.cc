#include "net/config.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "base/file.h"

namespace lazuli::net {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class Config : public ::testing::Test {
 protected:
  void TearDown() override { fs::remove(file_); }

  void expect_refused(const std::string& text, const std::string& reason) {
    replace_file(file_, text);
    EXPECT_THAT([&] { ClusterConfig::load(file_); }, ThrowsMessage<Error>(HasSubstr(reason)));
  }

  fs::path file_ = fs::temp_directory_path() / fmt::format("lazuli-config-{}.toml", getpid());
};

TEST_F(Config, UserFileRoundTripsAndIsPrivate) {
  const ClusterConfig saved{{Address::loopback(1), Address::loopback(2)},
                            Credential::generate().for_user({"ada", ~uint64_t{0}})};
  saved.save(file_);
  const ClusterConfig loaded = ClusterConfig::load(file_);
  EXPECT_EQ(loaded.replicas, saved.replicas);
  EXPECT_EQ(loaded.credential.identity, saved.credential.identity);
  EXPECT_EQ(loaded.credential.key, saved.credential.key);
  EXPECT_EQ(fs::status(file_).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(Config, DamagedFilesAreExplained) {
  expect_refused("version = ", ".toml:1");
  expect_refused("version = 2", "format version 2");
  expect_refused("version = 1\nreplicas = ['127.0.0.1:1']\nserial = 1\nkey = '" + std::string(64, 'a') + "'",
                 "'user' is missing");
  expect_refused("version = 1\r\nreplicas = ['nowhere']", "HOST:PORT");
  expect_refused("version = 1\nreplicas = ['127.0.0.1:1', '127.0.0.1:1']", "twice");
  expect_refused("\xef\xbb\xbfversion = 1\nreplicas = ['127.0.0.1:1']\nkey = 'ab'", "64 hexadecimal");
}

TEST(Credential, EachNameAndSerialHasItsOwnKey) {
  const Credential cluster = Credential::generate();
  const Credential ada = cluster.for_user({"ada", 1});
  EXPECT_EQ(ada.key, cluster.for_user({"ada", 1}).key);
  EXPECT_NE(ada.key, cluster.for_user({"ada", 2}).key);
  EXPECT_NE(ada.key, cluster.for_user({"bob", 1}).key);
  EXPECT_THROW(static_cast<void>(ada.for_user({"bob", 1})), Error);
  EXPECT_THROW(static_cast<void>(cluster.for_user({"a b", 1})), Error);
}

TEST(Peer, RoundTrips) {
  const Peer peer{Address::parse("10.1.2.3:65535"), {0x0123456789abcdef, 7}};
  EXPECT_EQ(Peer::from_bytes(peer.bytes()), peer);
  EXPECT_EQ(peer.address.str(), "10.1.2.3:65535");
  EXPECT_THROW(Peer::from_bytes("short"), Error);
}

TEST(Peer, OneThatWasStoredWithAShortIncarnationIsReadAndIsNoLaterProcess) {
  const Peer peer{Address::loopback(1), {5, 7}};
  const Peer old = Peer::from_bytes(peer.bytes().substr(0, 14));
  EXPECT_EQ(old, (Peer{peer.address, 5}));
  EXPECT_NE(old, peer);
}

}  // namespace
}  // namespace lazuli::net
