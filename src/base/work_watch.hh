#pragma once

#include <chrono>
#include <functional>
#include <string>

namespace skein {

// How far a long piece of work has come.
struct WorkDone {
  std::string stage;  // Such as "merging packets".
  uint8_t percent = 0;
};

// While one exists, it hears of the work that its thread reports: twice a second at most, and then at the end
// of any stage that it has heard of.
class WorkWatch {
 public:
  explicit WorkWatch(std::function<void(const WorkDone&)> hear);
  WorkWatch(const WorkWatch&) = delete;
  ~WorkWatch();

  static void report(const WorkDone& done);

 private:
  std::function<void(const WorkDone&)> hear_;
  WorkWatch* outer_;
  std::chrono::steady_clock::time_point next_{};
  bool is_in_stage_ = false;
};

}  // namespace skein
