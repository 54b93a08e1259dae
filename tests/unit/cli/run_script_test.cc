#include "cli/run_script.h"

#include <gmock/gmock.h>

namespace lazuli::cli {
namespace {

TEST(RunScript, TakesFromTheStoreOnlyTheDataThatWouldPassTheLimitOnInput) {
  constexpr uint64_t kGiB = uint64_t{1} << 30;
  store::JobRecord job;
  JobFiles files{.input = "input", .main = "Main.hs"};
  job.mutable_input()->set_size_bytes(kGiB);
  for (const auto& [name, bytes] :
       {std::pair("a", 2 * kGiB), std::pair("b", kGiB + 1), std::pair("c", kGiB)}) {
    store::DataVersion& data = *job.add_data();
    data.set_name(name);
    data.set_owner("ada");
    data.set_version(7);
    data.set_size_bytes(bytes);
    files.data[name] = {name, bytes};
  }
  EXPECT_THAT(run_script(Hash(), job, files, 0),
              testing::HasSubstr(
                  R"(run --file-as ./a "$here"/a --data ./b=user:ada/7 --file-as ./c "$here"/c "$@")"));
}

}  // namespace
}  // namespace lazuli::cli
