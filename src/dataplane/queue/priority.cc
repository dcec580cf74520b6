#include <algorithm>

#include "dataplane/queue/backlog.hh"

namespace skein {
namespace {

class Priority final : public Backlog {
 public:
  explicit Priority(Tickets& tickets) : tickets_(tickets) {}

  void push(uint32_t number) override {
    const uint8_t dscp = tickets_[number].dscp;
    auto band = band_from(dscp);
    if (band == bands_.end() || band->dscp != dscp) band = bands_.insert(band, Band{dscp});
    tickets_.append(band->line, number);
  }

  Choice pop(RunTime /*now*/) override {
    const uint32_t number = bands_.back().line.first;
    remove(number);
    return {number};
  }

  uint32_t victim() const override { return bands_.front().line.last; }

  void remove(uint32_t number) override {
    const auto band = band_from(tickets_[number].dscp);
    tickets_.remove(band->line, number);
    if (band->line.empty()) bands_.erase(band);
  }

  uint32_t foremost() const override { return bands_.back().line.first; }

 private:
  struct Band {
    uint8_t dscp = 0;
    Tickets::Line line;
  };

  std::vector<Band>::iterator band_from(uint8_t dscp) {
    return std::ranges::lower_bound(bands_, dscp, {}, &Band::dscp);
  }

  Tickets& tickets_;
  std::vector<Band> bands_;  // By DSCP. None is empty.
};

}  // namespace

std::unique_ptr<Backlog> make_priority(Tickets& tickets) { return std::make_unique<Priority>(tickets); }

}  // namespace skein
