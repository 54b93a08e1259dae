#include "cli/delivery.h"

#include <gtest/gtest.h>

#include "base/temporary_folder.h"

namespace lazuli::cli {
namespace {

namespace fs = std::filesystem;

TEST(Delivery, AFileWhoseDraftWasRemovedOrCutNeverArrives) {
  const TemporaryFolder folder(fs::temp_directory_path() / "lazuli-delivery-");
  Delivery delivery(folder.path());
  delivery.add("file", "start");
  const fs::path draft = fs::directory_iterator(folder.path())->path() / "file";
  fs::resize_file(draft, 2);
  EXPECT_THROW(delivery.finish(), Error);
  EXPECT_THROW(delivery.replace({{"file", "file"}}), Error);
  fs::remove(draft);
  EXPECT_THROW(delivery.append("file", "end"), Error);
  EXPECT_FALSE(exists(folder.path() / "file"));
}

}  // namespace
}  // namespace lazuli::cli
