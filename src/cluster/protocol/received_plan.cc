#include "cluster/protocol/received_plan.hh"

#include "results/merge/output_file.hh"

namespace skein {

ReceivedPlan::ReceivedPlan(ControlChannel& client, const std::filesystem::path& folder) {
  std::optional<OutputFile> file;
  const auto entries = [&]() -> OutputFile& {
    return file ? *file : file.emplace(scratch_.emplace(folder).path() / "entries");
  };
  // The client hears of a full disk only in answer to its plan, so the rest must still be read.
  std::exception_ptr failure;
  ControlMessage message = client.receive();
  while (std::holds_alternative<Done>(message)) message = client.receive();
  for (; std::holds_alternative<Piece>(message); message = client.receive()) {
    try {
      if (!failure) entries().write(std::get<Piece>(message).bytes);
    } catch (const std::system_error&) {
      failure = std::current_exception();
    }
  }
  if (failure) std::rethrow_exception(failure);

  plan = ControlChannel::expect<RunPlan>(std::move(message));
  if (!plan.replay) return;
  if (!plan.offline) throw InputError("a replay runs offline");
  entries();
  plan.replay->entries = scratch_->path() / "entries";
}

}  // namespace skein
