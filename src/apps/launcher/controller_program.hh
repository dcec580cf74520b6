#pragma once

#include <filesystem>
#include <stop_token>

#include "apps/sandbox/scratch.hh"
#include "base/process.hh"
#include "model/routing/controller.hh"
#include "record/run_records.hh"

namespace skein {

struct ControllerSetup {
  const Network& network;
  std::string name;  // Among the applications.
  std::filesystem::path apps_folder;
  std::string working_folder;
  std::vector<std::string> environment;
  HostId host{};
  std::optional<FolderRules> own_scratch;  // As in RunPlan.
  const Scratch* of_applications = nullptr;
};

// The user's program, which reads a view from each line of its input, and writes a line in answer.
class ControllerProgram final : public Controller {
 public:
  // After `stop`, it waits for no answer.
  ControllerProgram(ControllerSetup setup, std::stop_token stop);
  ~ControllerProgram() override;

  std::optional<ControllerAnswer> answer(const NetworkView& view) override;
  // Closes its input, and kills what is left of it after the scenario's grace. Call it once.
  AppExit end();

 private:
  std::optional<std::string> exchange(std::string_view question);
  void send_some(std::string_view& rest);
  bool receive_some();
  bool has_exited();
  void kill() const;
  bool drop_received();

  const ControllerSetup setup_;
  const std::stop_token stop_;
  std::optional<Scratch> scratch_;  // If it needs one, and the applications have none.
  FileDescriptor input_, output_;
  FileDescriptor lifeline_;  // Its processes are killed when this closes, even if the host has crashed.
  pid_t process_ = 0;
  std::optional<int> status_;
  std::string received_;
  bool owes_line_ = false;
  bool has_left_ = false;  // By itself, with a view unanswered.
};

}  // namespace skein
