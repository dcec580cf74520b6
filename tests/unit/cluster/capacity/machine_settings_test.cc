#include "cluster/capacity/machine_settings.hh"

#include <gmock/gmock.h>

namespace skein {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

std::string text_with(const char* changes) {
  nlohmann::ordered_json settings = machine_settings({});
  settings.update(nlohmann::ordered_json::parse(changes));
  return machine_settings_text(settings);
}

TEST(MachineSettings, NameARemedyForEachThatHarmsARun) {
  EXPECT_THAT(text_with(R"({"nice": 0, "cores": 6, "physical_cores": 4, "siblings_outside": [6, 7],
                            "cgroup": {"cores": 2.5, "memory_bytes": 4e9, "tasks": 512},
                            "rmem_max": 212992, "wmem_max": 212992, "congestion_controls": ["reno", "cubic"]})"),
              AllOf(HasSubstr("limits.conf"), HasSubstr("6 on 4 physical cores"), HasSubstr("siblings (6,7)"),
                    HasSubstr("time for 2.5 cores"), HasSubstr("4 GB of memory"), HasSubstr("512 threads"),
                    HasSubstr("213 kB to receive"), HasSubstr("sysctl"), HasSubstr("modprobe tcp_bbr")));
}

TEST(MachineSettings, NameNoneOnAMachineThatIsSetUp) {
  EXPECT_THAT(text_with(R"({"nice": -20, "siblings_outside": [], "rmem_max": 8000000, "wmem_max": 8000000,
                            "congestion_controls": ["reno", "bbr"], "allowed_congestion_controls": ["reno", "bbr"]})"),
              AllOf(HasSubstr("nice -20"), HasSubstr("offers reno, bbr"), Not(HasSubstr("`"))));
}

TEST(MachineSettings, NameTheControlsThatAreNotAllowed) {
  EXPECT_THAT(
      text_with(
          R"({"congestion_controls": ["reno", "cubic", "bbr"], "allowed_congestion_controls": ["cubic"]})"),
      AllOf(HasSubstr("cannot have reno or bbr"), HasSubstr("without reno"),
            HasSubstr(R"(sysctl net.ipv4.tcp_allowed_congestion_control="reno cubic bbr")")));
}

TEST(MachineSettings, SayWhatANamespaceHides) {
  EXPECT_THAT(text_with(R"({"rmem_max": null, "congestion_controls": []})"),
              AllOf(HasSubstr("caps cannot be read"), HasSubstr("on offer cannot be read")));
}

}  // namespace
}  // namespace skein
