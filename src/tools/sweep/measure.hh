#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>
#include <tuple>
#include <vector>

namespace skein {

// Something of which each run of a sweep may have a number.
struct Measure {
  // In the order that a comparison shows them.
  enum class Kind {
    kThroughput,  // Of a pair. A run that lacks one of these sent nothing there, so its number is 0.
    kQuality,     // Of what a pair's packets met, which depends on how many they were.
    kNamed,       // By an application's `measures`.
    kApplication,
    kWholeRun
  };

  std::string subject;  // "home → server", an application's file, or "whole run".
  Kind kind = Kind::kWholeRun;
  std::string name, unit;

  bool is_of_app() const { return kind == Kind::kNamed || kind == Kind::kApplication; }
  bool operator<(const Measure& other) const {
    return std::tie(subject, kind, name, unit) < std::tie(other.subject, other.kind, other.name, other.unit);
  }
};

inline constexpr const char* kThroughputName = "throughput";
// The subject that sums the pairs, and has the kinds of measure that they have.
inline constexpr const char* kAllPairs = "all pairs";

using Measurements = std::map<Measure, double>;

struct MeasuredValue {
  const Measure* measure = nullptr;
  double value = 0;
};

// A number in an application's file, whose mean would be a guess.
struct UnsureNumber {
  std::string file, name, doubt;
  std::string line;  // Of the scenario, that would ask for its mean. Empty if none would.

  bool operator<(const UnsureNumber& other) const {
    return std::tie(file, name, doubt, line) < std::tie(other.file, other.name, other.doubt, other.line);
  }
};

// Holds each measure once, since thousands of runs may have the same thousands of them. Any thread may call
// it.
class MeasurePool {
 public:
  // In the same order. The pointers last as long as the pool.
  std::vector<MeasuredValue> share(const Measurements& measurements) {
    const std::lock_guard lock(mutex_);
    std::vector<MeasuredValue> values;
    values.reserve(measurements.size());
    for (const auto& [measure, value] : measurements)
      values.push_back({&*measures_.insert(measure).first, value});
    return values;
  }
  std::vector<const UnsureNumber*> share_unsure(const std::vector<UnsureNumber>& numbers) {
    const std::lock_guard lock(mutex_);
    std::vector<const UnsureNumber*> shared;
    shared.reserve(numbers.size());
    for (const UnsureNumber& number : numbers) shared.push_back(&*unsure_.insert(number).first);
    return shared;
  }

 private:
  std::mutex mutex_;
  std::set<Measure> measures_;
  std::set<UnsureNumber> unsure_;
};

}  // namespace skein
