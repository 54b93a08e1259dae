// See Note [Epochs]. No seed shows a late cut, since a run repairs what its snapshot lacks.
#include <gmock/gmock.h>

#include "simulation/trial.h"
#include "snapshot/participant.h"
#include "unit/sched/site.h"

namespace lazuli::simulation {
namespace {

struct MockHost : snapshot::Participant::Host {
  MOCK_METHOD(void, pause_for, (Time&, absl::FunctionRef<void()>), (override));
  MOCK_METHOD(snapshot::Extras, extras, (uint64_t&), (override));
  MOCK_METHOD(bool, await_file, (uint64_t), (override));
  MOCK_METHOD(void, on_crowded, (double), (override));
  MOCK_METHOD(void, on_all_loaded, (), (override));
  MOCK_METHOD(void, on_restored, (std::string_view), (override));
  MOCK_METHOD(void, on_cannot_restore, (), (override));
  MOCK_METHOD(void, send_stamped, (const net::Peer&, std::string), (override));
  MOCK_METHOD(void, tell_node, (snapshot::wire::Notice), (override));
};

TEST(Epochs, ANodeCutsBeforeItReadsAMessageOfALaterOne) {
  const Program program = workload("queens", {"10", "3"});
  Trial trial(program, 1);
  trial.run_until_answered(kNever, [&] { return trial.nodes_at_work() == 1; });
  worker::Evaluation& run = *trial.node(0)->workers().back()->evaluation();
  sched::Site site(0x1000);
  testing::StrictMock<MockHost> host;
  snapshot::Participant participant({site.machine, run.scheduler(), run.global_heap(), {}}, host,
                                    /*is_root=*/false, /*is_real=*/false);
  std::string same = "text";
  participant.stamp(same);
  std::string later = same;
  ++later[later.size() - sizeof(uint32_t)];

  EXPECT_TRUE(participant.admit({}, same, {}));
  EXPECT_CALL(host, pause_for);
  EXPECT_TRUE(participant.admit({}, later, {}));
  EXPECT_EQ(later, "text");
}

}  // namespace
}  // namespace lazuli::simulation
