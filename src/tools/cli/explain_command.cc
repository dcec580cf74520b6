#include <fmt/format.h>

#include <cmath>
#include <optional>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/units.hh"
#include "results/report/explain.hh"
#include "results/report/explain_flow.hh"
#include "tools/cli/command.hh"
#include "tools/cli/result_options.hh"
#include "tools/cli/whole_number.hh"

namespace skein {
namespace {

RunTime time_typed(const std::string& text) {
  const std::optional<Quantity> time = parse_number(text) == 0 ? Quantity{} : parse_quantity(text);
  if (!time || time->dimension != Dimension::kTime || !(time->value >= 0 && time->value < 1e18))
    throw InputError(
        fmt::format("--between: {} will not do; write a run time with its unit, like 27s", excerpt(text)));
  return run_time(std::llround(time->value));
}

class ExplainCommand final : public Command {
 public:
  explicit ExplainCommand(CLI::App& app) : result_(app) {
    CLI::Option* const id =
        app.add_option("ID", id_, "A packet's id, from packets.csv")->transform(whole_number());
    app.add_option("--to", query_.to, "Explain the flows to this endpoint instead")
        ->type_name("ENDPOINT")
        ->excludes(id);
    app.add_option("--from", query_.from, "Or those from this one")->type_name("ENDPOINT")->excludes(id);
    app.add_option("--between", between_, "Only packets sent between two run times, like 27s 32s")
        ->type_name("TIME")
        ->expected(2)
        ->excludes(id);
  }

  ExitStatus run() override {
    const std::string text =
        id_ ? explain_packet(result_.open(Selection::excerpt(PacketId{*id_})), *id_) : flows();
    fmt::print("{}", without_controls(text, "\n"));
    return ExitStatus::kOk;
  }

 private:
  std::string flows() {
    if (query_.from.empty() && query_.to.empty() && between_.empty())
      throw InputError("say what to explain: a packet's ID, or flows with --to, --from or --between");
    if (!between_.empty()) {
      query_.start = time_typed(between_.at(0));
      query_.end = time_typed(between_.at(1));
      if (query_.end <= query_.start) throw InputError("--between: put the earlier time first");
    }
    return explain_flows(result_.open(Selection::all_packets()), query_);
  }

  ResultOptions result_;
  std::optional<uint64_t> id_;
  FlowQuery query_;
  std::vector<std::string> between_;
};

const Registration<ExplainCommand> kExplain{"explain",
                                            "Explain the delay or loss of one real packet, or of a flow"};

}  // namespace
}  // namespace skein
