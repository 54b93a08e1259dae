#include "net/socket_transport.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <atomic>
#include <list>
#include <random>
#include <thread>

#include "net/dial_back.h"
#include "net/names.h"
#include "net/socket.h"
#include "unit/net/recorder.h"

namespace lazuli::net {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

const Credential& cluster_key() {
  static const Credential kKey = Credential::generate();
  return kKey;
}

SocketOptions member() { return {cluster_key(), Address::loopback(0)}; }

struct Station : Recorder {
  explicit Station(const SocketOptions& options = member()) : Station(SocketTransport::open(options)) {}
  explicit Station(std::unique_ptr<SocketTransport> opened) : Recorder(*opened), sockets(std::move(opened)) {}

  void run_briefly() {
    sockets->run_until(*this, [] { return false; }, now() + 200us);
  }
  [[nodiscard]] Peer anyone() const { return Peer::any_at(peer().address); }

  std::unique_ptr<SocketTransport> sockets;
};

bool run_until(const std::vector<Station*>& stations, const std::function<bool()>& done,
               Duration limit = 30s) {
  for (const Time deadline = now() + limit; !done();) {
    if (now() > deadline) return false;
    for (Station* station : stations) station->run_briefly();
  }
  return true;
}

std::string noise(size_t size) {
  std::mt19937 random(size);
  std::string bytes(size, 0);
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

TEST(Sockets, MessagesOfEverySizeArriveInOrderWhenBothSidesDialAtOnce) {
  Station a;
  Station b;
  std::vector<std::string> sent;
  for (const size_t size : {0, 1, 5, 16372, 16384, 65524, 65536, 0, 1 << 20, 7}) sent.push_back(noise(size));
  for (const std::string& bytes : sent) {
    a.say(b.peer(), bytes, Priority::kUrgent);
    b.say(a.peer(), bytes, Priority::kBulk);
  }
  ASSERT_TRUE(run_until({&a, &b}, [&] { return a.messages.size() + b.messages.size() == 2 * sent.size(); }));
  for (size_t i = 0; i < sent.size(); ++i) {
    EXPECT_TRUE(a.messages[i].bytes == sent[i] && b.messages[i].bytes == sent[i]) << i;
  }
  EXPECT_EQ(b.messages[0].from, a.peer());
  EXPECT_TRUE(b.messages[0].identity.is_member());
}

// The resolver takes a plain number for an address, and each is this process's own. Calls come from
// 127.0.0.1.
SocketOptions named(uint32_t number) {
  const Address address{0x7f800000 + 2 * static_cast<uint32_t>(getpid()) + number, 7389};
  SocketOptions options{cluster_key(), address};
  options.advertise = Address{stand_in_for(std::to_string(address.ip)), address.port};
  options.checks_names = true;
  look_up(*options.advertise);
  return options;
}

TEST(Sockets, ACallerWhoseNameLeadsElsewhereIsRefused) {
  Station listed(named(0));
  SocketOptions options = named(1);
  options.listen = Address::loopback(0);
  Station retired(options);
  retired.say(listed.anyone(), "hello");
  ASSERT_TRUE(run_until({&listed, &retired}, [&] {
    return !listed.messages.empty() || listed.sockets->counters().refused_connections > 0;
  }));
  EXPECT_THAT(listed.messages, IsEmpty());
}

TEST(Sockets, TwoThatCallFromOtherAddressesThanTheirNamesFindEachOther) {
  Station a(named(0));
  Station b(named(1));
  const Watch one(*a.sockets, b.anyone());
  const Watch other(*b.sockets, a.anyone());
  EXPECT_TRUE(run_until({&a, &b}, [&] {
    a.say(b.anyone(), "hello");
    b.say(a.anyone(), "hello");
    return !a.messages.empty() && !b.messages.empty();
  }));
}

TEST(Sockets, UrgentOvertakesBulkAndTheQueueDrains) {
  Station a;
  Station b;
  a.say(b.peer(), std::string(100 << 20, 'x'), Priority::kBulk);
  a.say(b.peer(), "urgent");
  ASSERT_TRUE(run_until({&a, &b}, [&] { return b.messages.size() == 2 && a.drains == 1; }));
  EXPECT_EQ(b.history[0], "urgent");
  EXPECT_FALSE(a.transport.congested(b.peer()));
}

TEST(Sockets, AUserIsNamedAndGetsRepliesOverItsOwnConnection) {
  SocketOptions options = member();
  options.accept_users = true;
  Station replica(options);
  replica.echo = true;
  Station client({cluster_key().for_user({"ada", 7})});
  client.say(replica.anyone(), "hello");
  ASSERT_TRUE(run_until({&replica, &client}, [&] { return !client.messages.empty(); }));
  EXPECT_EQ(replica.messages[0].identity, (Identity{"ada", 7}));
  EXPECT_TRUE(replica.messages[0].from.is_client());
  EXPECT_EQ(client.messages[0].from, replica.peer());
}

std::string refusal(const SocketOptions& dialler, bool accept_users) {
  SocketOptions options = member();
  options.accept_users = accept_users;
  Station server(options);
  Station client(dialler);
  const Watch watch(client.transport, server.anyone());
  client.say(server.anyone(), "let me in");
  EXPECT_TRUE(run_until({&server, &client}, [&] { return !client.lost.empty(); }));
  EXPECT_THAT(server.messages, IsEmpty());
  EXPECT_TRUE(client.transport.is_refused_at(server.peer().address));
  return client.sockets->last_failure(server.peer().address);
}

TEST(Sockets, WrongCredentialsGetNothing) {
  const Credential ada = cluster_key().for_user({"ada", 1});
  EXPECT_THAT(refusal({Credential::generate()}, true), HasSubstr("key was not accepted"));
  EXPECT_THAT(refusal({{{}, ada.key}}, true), HasSubstr("key was not accepted"));
  EXPECT_THAT(refusal({{{"bob", 1}, ada.key}}, true), HasSubstr("key was not accepted"));
  EXPECT_THAT(refusal({ada}, false), HasSubstr("key was not accepted"));
  EXPECT_THROW(SocketTransport::open({ada, Address::loopback(0)}), Error);
}

TEST(Sockets, AnotherWireVersionIsRefusedByName) {
  EXPECT_THAT(refusal({.credential = cluster_key(), .wire_version = 999}, false),
              HasSubstr("this program speaks version 999"));
}

TEST(Sockets, PlainTextIsDropped) {
  Station server;
  const Descriptor socket = start_connecting(server.peer().address);
  ASSERT_TRUE(run_until({&server}, [&] { return send_some(socket, "GET / HTTP/1.0\r\n\r\n") > 0; }));
  EXPECT_TRUE(run_until({&server}, [&] { return server.sockets->counters().refused_connections == 1; }));
  EXPECT_THAT(server.messages, IsEmpty());
}

TEST(Sockets, ARestartedPeerGetsNothingThatWasMeantForItsLastLife) {
  Station a;
  auto b = std::make_unique<Station>();
  const Peer old = b->peer();
  const Watch watch(a.transport, old);
  b.reset();
  ASSERT_TRUE(run_until({&a}, [&] { return a.lost.size() >= 2; }));  // Reported again while it is watched.

  Station reborn({cluster_key(), old.address});
  ASSERT_TRUE(run_until({&a, &reborn}, [&] {
    a.say(old, "stale");
    a.say(reborn.anyone(), "fresh");
    return !reborn.messages.empty();
  }));
  a.lost.clear();
  ASSERT_TRUE(run_until({&a, &reborn}, [&] { return !a.lost.empty(); }));
  EXPECT_EQ(a.lost[0], old);
  EXPECT_THAT(reborn.history, ::testing::Each("fresh"));
}

TEST(Sockets, NorDoesOneThatHasTheSameFirst64Bits) {
  Station a;
  Station b;
  const Peer old = Peer::from_bytes(b.peer().bytes().substr(0, 14));
  ASSERT_TRUE(run_until({&a, &b}, [&] {
    a.say(old, "stale");
    a.say(b.peer(), "fresh");
    return !b.messages.empty();
  }));
  EXPECT_THAT(b.history, ::testing::Each("fresh"));
}

// The way in to a machine, which passes small amounts on to whichever station is behind it.
class Gate {
 public:
  [[nodiscard]] SocketOptions behind() const {
    SocketOptions options = member();
    options.listen = inside_;
    options.advertise = bound_address(listener_);
    return options;
  }
  // Callers hear nothing of it. When they next write, they are reset, or else ignored.
  void lose_power(bool resets) {
    for (Call& call : calls_) call.inner.close();
    resets_ = resets;
  }
  void pump() {
    if (std::optional<Accepted> caller = accept_from(listener_); caller && is_open)
      calls_.push_back({std::move(caller->socket), start_connecting(inside_)});
    else if (caller)
      ++turned_away;
    calls_.remove_if([&](Call& call) {
      if (!call.inner.valid()) return resets_ && !read(call.outer).empty();
      call.inwards += read(call.outer);
      call.inwards.erase(0, send_some(call.inner, call.inwards));
      const std::string outwards = read(call.inner);
      return send_some(call.outer, outwards) < outwards.size();
    });
  }

  bool is_open = true;
  int turned_away = 0;

 private:
  struct Call {
    Descriptor outer;
    Descriptor inner;
    std::string inwards;
  };

  static std::string read(const Descriptor& socket) {
    std::array<char, 4096> buffer{};
    return std::string(receive_some(socket, buffer).value_or(""));
  }

  Descriptor listener_ = listen_at(Address::loopback(0));
  Address inside_ = bound_address(listen_at(Address::loopback(0)));
  std::list<Call> calls_;
  bool resets_ = false;
};

bool run_until(Gate& gate, const std::vector<Station*>& stations, const std::function<bool()>& done) {
  return run_until(stations, [&] {
    gate.pump();
    return done();
  });
}

TEST(Sockets, TheFirstMessagesForANewLifeArriveThoughTheLinkToTheOldOneSeemsUp) {
  for (const bool resets : {true, false}) {
    Gate gate;
    Station a;
    auto old = std::make_unique<Station>(gate.behind());
    old->echo = true;
    a.say(old->peer(), "hello");
    ASSERT_TRUE(run_until(gate, {&a, old.get()}, [&] { return !a.messages.empty(); }));
    gate.lose_power(resets);
    old.reset();

    Station reborn(gate.behind());
    EXPECT_FALSE(a.transport.has_dialled(reborn.peer()));
    const Watch watch(a.transport, reborn.peer());
    a.say(reborn.peer(), "first");
    a.say(reborn.peer(), "second");
    ASSERT_TRUE(
        run_until(gate, {&a, &reborn}, [&] { return reborn.messages.size() == 2 || !a.lost.empty(); }));
    EXPECT_THAT(reborn.history, ElementsAre("first", "second"));
    EXPECT_THAT(a.lost, IsEmpty());
    EXPECT_TRUE(a.transport.has_dialled(reborn.peer()));
  }
}

TEST(Sockets, NamingAnEarlierLifeLosesOnlyThatOne) {
  Station a;
  Station b;
  const Watch present(a.transport, b.peer());
  a.say(b.peer(), "before");
  ASSERT_TRUE(run_until({&a, &b}, [&] { return !b.messages.empty(); }));
  const Peer earlier{b.peer().address, 1};
  const Watch past(a.transport, earlier);
  a.say(earlier, "stale");
  a.say(b.peer(), "after");
  ASSERT_TRUE(run_until({&a, &b}, [&] { return !a.lost.empty() && b.messages.size() == 2; }));
  EXPECT_THAT(a.lost, ::testing::Each(earlier));
  EXPECT_THAT(b.history, ElementsAre("before", "after"));
  EXPECT_EQ(a.transport.queued_bytes(earlier), 0);
  EXPECT_EQ(a.sockets->counters().broken_links, 0);
}

TEST(Sockets, APeerThatHasCalledInIsDialledBackWithoutHarmToItsConnection) {
  Gate gate;
  gate.is_open = false;
  Station a;
  Station hidden(gate.behind());
  hidden.say(a.peer(), "hello");
  ASSERT_TRUE(run_until(gate, {&a, &hidden}, [&] { return !a.messages.empty(); }));
  const Watch watch(a.transport, hidden.peer());
  const auto dials_until = [&](const std::function<bool()>& done) {
    return run_until(gate, {&a, &hidden}, [&] {
      dynamic_cast<DialsBack&>(a.transport).dial_back(hidden.peer());
      return done();
    });
  };
  ASSERT_TRUE(dials_until([&] { return gate.turned_away >= 2; }));
  EXPECT_FALSE(a.transport.has_dialled(hidden.peer()));
  gate.is_open = true;
  EXPECT_TRUE(dials_until([&] { return a.transport.has_dialled(hidden.peer()); }));
  EXPECT_THAT(a.lost, IsEmpty());
}

TEST(Sockets, ARestartedPeerIsNotToldOfTheBreakThatEndedItsLastLife) {
  Station a;
  auto b = std::make_unique<Station>();
  const Address address = b->peer().address;
  {
    const Watch watch(a.transport, b->peer());
    b.reset();
    ASSERT_TRUE(run_until({&a}, [&] { return !a.lost.empty(); }));
  }
  // Longer than a greeting can take, which makes a break seem later than it was.
  run_until({&a}, [] { return false; }, 1s);

  Station reborn({cluster_key(), address});
  const Watch watch(reborn.transport, a.peer());
  a.echo = true;
  reborn.say(a.peer(), "hello");
  ASSERT_TRUE(run_until({&a, &reborn}, [&] { return !reborn.history.empty(); }));
  EXPECT_THAT(reborn.history, ElementsAre("hello"));
}

TEST(Sockets, ARejectedMessageBreaksTheLinkForBothAndItWorksAfterwards) {
  struct Fussy : Station {
    void on_message(Message message, Time now) override {
      if (message.bytes == "bad") throw Error("malformed");
      Station::on_message(std::move(message), now);
    }
  };
  Station a;
  Fussy b;
  a.transport.watch(b.peer());
  a.say(b.peer(), "first");
  ASSERT_TRUE(run_until({&a, &b}, [&] { return !b.messages.empty(); }));
  b.transport.watch(a.peer());
  a.say(b.peer(), "bad");
  ASSERT_TRUE(run_until({&a, &b}, [&] { return !a.lost.empty() && !b.lost.empty(); }));
  a.say(b.peer(), "again");
  ASSERT_TRUE(run_until({&a, &b}, [&] { return b.messages.size() == 2; }));
  EXPECT_THAT(b.history, ElementsAre("first", "lost", "again"));
}

// Sends numbers in both priorities, breaks the link now and then, and checks Note [Delivery] on what it gets.
struct Counter : Station {
  void on_message(Message message, Time /*now*/) override {
    const size_t lane = message.channel == Channel::kGraph ? 0 : 1;
    const int number = std::stoi(message.bytes.substr(0, 12));
    EXPECT_TRUE(std::exchange(excused[lane], false) ? number > last[lane] : number == last[lane] + 1)
        << number;
    last[lane] = number;
    if (random() % 200 == 0) throw Error("a break for the test");
  }
  void on_peer_lost(const Peer& /*peer*/, Time /*now*/) override {
    excused = {true, true};
    ++breaks;
  }
  Time step(Time now) override {
    if (transport.queued_bytes(other) > 100'000) return now + 100us;
    const std::string number = std::to_string(next++);
    transport.send(other, Channel::kGraph, number);
    transport.send(other, Channel::kCode, number + std::string(random() % 100'000, ' '), Priority::kBulk);
    return now + 50us;
  }

  Peer other;
  std::mt19937 random{static_cast<uint32_t>(peer().incarnation.low)};
  int next = 0;
  std::array<int, 2> last{-1, -1};
  std::array<bool, 2> excused{};
  std::atomic<int> breaks = 0;
};

TEST(Sockets, EveryGapIsAnnouncedFirstWhileBothSidesBreakTheLink) {
  constexpr int kBreaks = 100;
  Counter a;
  Counter b;
  const auto count = [&](Counter& self, const Counter& other) {
    self.other = other.peer();
    const Watch watch(self.transport, self.other);
    EXPECT_TRUE(self.sockets->run_until(
        self, [&] { return std::min<int>(a.breaks, b.breaks) >= kBreaks; }, now() + 120s));
    EXPECT_GT(self.last[1], kBreaks);
  };
  const std::jthread second([&] { count(b, a); });
  count(a, b);
}

TEST(Sockets, IdleConnectionsCloseWithoutLoss) {
  SocketOptions tiny = member();
  tiny.pool_connections = 0;
  Station hub(tiny);
  std::array<Station, 6> spokes;
  std::vector<Station*> all{&hub};
  for (Station& spoke : spokes) all.push_back(&spoke);
  hub.echo = true;
  std::mt19937 random(1);
  std::array<size_t, spokes.size()> sent{};
  // Bursts come about as far apart as the pool waits, so that some meet a connection while it closes.
  ASSERT_TRUE(run_until(
      all,
      [&] {
        const size_t chosen = random() % (spokes.size() * 100);
        if (chosen < spokes.size()) spokes[chosen].say(hub.peer(), std::to_string(sent[chosen]++));
        return hub.sockets->counters().handshakes >= 4 * spokes.size();
      },
      120s));
  for (size_t i = 0; i < spokes.size(); ++i) {
    ASSERT_TRUE(run_until(all, [&] { return spokes[i].messages.size() == sent[i]; }));
    for (size_t n = 0; n < sent[i]; ++n) EXPECT_EQ(spokes[i].history[n], std::to_string(n));
  }
  EXPECT_EQ(hub.sockets->counters().broken_links, 0);
}

TEST(Sockets, BulkMessagesForManyPeersAreDialledInTurnAndSilentOnesHoldUpNone) {
  constexpr size_t kSilent = 400;
  std::vector<Descriptor> silent;
  Station a;
  for (size_t i = 0; i < kSilent; ++i) {
    silent.push_back(listen_at(Address::loopback(0)));
    a.say(Peer::any_at(bound_address(silent.back())), "letter", Priority::kBulk);
  }
  EXPECT_LT(a.sockets->counters().open_connections, kSilent);
  Station last;
  Station asked;
  a.say(last.peer(), "letter", Priority::kBulk);
  a.say(asked.peer(), "question");
  ASSERT_TRUE(run_until({&a, &last, &asked}, [&] { return !asked.messages.empty(); }));
  EXPECT_THAT(last.messages, IsEmpty());
  EXPECT_TRUE(run_until({&a, &last}, [&] { return !last.messages.empty(); }));
}

TEST(Sockets, AProcessThatIsBusyOrFarBehindIsNotSuspected) {
  Station a;
  Station busy;
  const Watch watch(a.transport, busy.peer());
  for (int i = 0; i < 100; ++i) a.say(busy.peer(), std::string(1 << 20, 'x'), Priority::kBulk);
  run_until({&a}, [] { return false; }, 3s);
  EXPECT_GT(a.transport.queued_bytes(busy.peer()), 0);
  EXPECT_TRUE(run_until({&a, &busy}, [&] { return busy.messages.size() == 100; }));
  EXPECT_THAT(a.lost, IsEmpty());
}

// Whether a watcher suspects a process during a step that calls `work` until `limit` has passed.
bool is_suspected_during(const std::function<void()>& work, Duration limit) {
  struct Worker : Station {
    using Station::Station;
    Time step(Time /*now*/) override {
      on_step();
      return kNever;
    }
    std::function<void()> on_step;
  };
  SocketOptions options = member();
  options.stuck_after = 600ms;
  Worker worker(options);
  Station watcher;
  const Watch watch(watcher.transport, worker.peer());
  const auto is_suspected = [&] { return watcher.sockets->counters().suspicions > 0; };
  worker.on_step = [&] {
    for (const Time end = now() + limit; now() < end && !is_suspected();) work();
  };
  worker.sockets->run_until(worker, [] { return true; }, kNever);
  return is_suspected();
}

TEST(Sockets, AProcessThatIsStuckIsSuspected) {
  EXPECT_TRUE(is_suspected_during([] { std::this_thread::sleep_for(500ms); }, 60s));
}

TEST(Sockets, AProcessThatSpinsIsSuspected) {
  EXPECT_TRUE(is_suspected_during([] {}, 300s));
}

TEST(Sockets, AProcessThatComputesIsNotStuck) {
  const auto compute = [] {
    for (const Time end = now() + 500ms; now() < end;) continue;
  };
  EXPECT_FALSE(is_suspected_during(compute, 4s));
}

TEST(Sockets, ASilentPeerIsSuspected) {
  const Descriptor mute = listen_at(Address::loopback(0));
  Station a;
  const Watch watch(a.transport, Peer::any_at(bound_address(mute)));
  ASSERT_TRUE(run_until({&a}, [&] { return !a.lost.empty(); }));
  EXPECT_EQ(a.sockets->last_failure(bound_address(mute)), "it did not answer");
  EXPECT_FALSE(a.transport.is_refused_at(bound_address(mute)));
}

TEST(Sockets, ADescriptorWakesAnIdleProcess) {
  const Descriptor bell(eventfd(0, EFD_NONBLOCK));
  Station a;
  a.sockets->wake_on(bell);
  const std::jthread ringer([&] {
    std::this_thread::sleep_for(20ms);
    eventfd_write(bell.get(), 1);
  });
  eventfd_t rings = 0;
  EXPECT_TRUE(a.sockets->run_until(a, [&] { return eventfd_read(bell.get(), &rings) == 0; }, kNever));
}

TEST(Sockets, StopFromAnotherThreadEndsAnIdleRun) {
  Station a;
  const std::jthread stopper([&] { a.sockets->stop(); });
  EXPECT_FALSE(a.sockets->run_until(a, [] { return false; }, kNever));
}

TEST(Sockets, AnEmulatedLinkIsAtLeastAsSlowAsAsked) {
  SocketOptions slow = member();
  slow.emulation = {40ms, 10e6};
  Station a(slow);
  Station b;
  const Time start = now();
  a.say(b.peer(), std::string(1'000'000, 'x'), Priority::kBulk);
  a.say(b.peer(), "urgent");
  ASSERT_TRUE(run_until({&a, &b}, [&] { return b.messages.size() == 2; }));
  EXPECT_GE(now() - start, 120ms);
  EXPECT_EQ(b.history[0], "urgent");
  EXPECT_GE(a.transport.estimate(b.peer()).round_trip, 40ms);
}

}  // namespace
}  // namespace lazuli::net
