#pragma once

#include <span>
#include <string>
#include <vector>

#include "tools/sweep/run_figures.hh"

namespace skein {

// One try at a run, as it was judged while it was the latest.
struct Attempt {
  std::string run;  // Its id, if it got one.
  std::string verdict, reasons;
  bool counts = false, has_result = false;
  std::optional<RunErrors> errors;
  std::string folder;  // Within the sweep's, if its result is there. This is not stored.
};

// Every try at one run, the oldest first.
class Attempts {
 public:
  Attempts() = default;
  // From what stored() gave, or "". Throws InputError if it is damaged.
  explicit Attempts(std::string_view stored);
  std::string stored() const;

  // A try that is known already, by its id, is judged anew.
  void note(const RunFigures& figures);
  void place(const std::string& run, const std::string& folder);

  std::span<const Attempt> all() const { return all_; }
  bool has(const std::string& run) const;
  size_t results() const;

 private:
  std::vector<Attempt> all_;
};

}  // namespace skein
