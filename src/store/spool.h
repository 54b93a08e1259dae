// Holds a result until all of it has come: the start in memory, and the rest in a file that has no name.
// All throw Error.
#pragma once

#include <cstdio>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

namespace lazuli::store {

class Spool {
 public:
  void append(std::string_view bytes);
  void replay(const std::function<void(std::string_view)>& sink);

 private:
  void open();

  std::string start_;
  std::unique_ptr<FILE, decltype(&std::fclose)> file_{nullptr, &std::fclose};
};

}  // namespace lazuli::store
