#pragma once

#include <chrono>
#include <nlohmann/json.hpp>
#include <string>

// Summaries, in words.
namespace skein {

// A run's progress on stderr: one line that is rewritten on a terminal, and otherwise a line a second.
class ProgressLine {
 public:
  ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ~ProgressLine() { clear(); }

  // `summary` is the JSON summary so far.
  void show(const std::string& summary);
  void say(const std::string& words);

 private:
  void clear() const;

  bool terminal_;
  std::chrono::steady_clock::time_point next_line_{};
  std::string hosts_down_;
};

// Several lines: the verdict, its reasons, and the main counts.
std::string describe_summary(const nlohmann::json& summary);

// A user's text, without the characters that would command a terminal.
std::string printable(const std::string& text);
// Such as "sample 0.05, lead 200 ms". Empty if the background was exact.
std::string describe_background(const nlohmann::json& summary);

}  // namespace skein
