// Highway compiles this file once for each instruction set. The loops over Gaps and Bursts are left for the
// compiler to turn into vector code, so that each law is written once.
#include "model/traffic/rounds.hh"

#include "model/traffic/birth_bins.hh"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/traffic/rounds.cc"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace skein::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Lanes = Rounds::Lanes;
using Tag = hn::CappedTag<double, kMostLanes>;

// Loops take whole vectors: what lies past the flows is stale, and harmless.
HWY_INLINE size_t in_whole_vectors(size_t flows) {
  return (flows + kMostLanes - 1) / kMostLanes * kMostLanes;
}

HWY_INLINE hn::Vec<Tag> load(const Lanes::Field<double>& field, size_t at) {
  return hn::Load(Tag{}, &field[at]);
}

template <typename Law>
HWY_INLINE Law law_at(const Lanes& lanes, size_t at) {
  return {lanes.law[0][at], lanes.law[1][at], lanes.law[2][at]};
}

// In vector code this takes less time than to fetch a stored law from memory.
template <typename LawOf>
HWY_INLINE void work_out_laws(Lanes& lanes, LawOf&& law_of) {
  for (size_t at = 0, count = in_whole_vectors(lanes.flows); at < count; ++at) {
    const double peak = lanes.law[0][at];
    const auto [first, second, third] =
        law_of(std::abs(peak), OnOff{lanes.law[1][at], lanes.law[2][at], 1, lanes.born_share[at]}, peak < 0);
    lanes.law[0][at] = first;
    lanes.law[1][at] = second;
    lanes.law[2][at] = third;
  }
}

// Copies the lanes at `from` that a mask chooses to consecutive places at `to`.
class Mover {
 public:
  HWY_INLINE Mover(unsigned mask, size_t from, size_t to) : mask_(mask), from_(from), to_(to) {}

  template <typename T>
  HWY_INLINE void move(const Lanes::Field<T>& source, Lanes::Field<T>& target) const {
#if HWY_TARGET == HWY_SCALAR
    target[to_] = source[from_];
#else
    // By halves of lanes, which is the only shuffle across a whole vector that AVX2 has.
    const hn::Rebind<T, Tag> whole;
    const hn::Repartition<uint32_t, Tag> halves;
    const auto chosen = hn::TableLookupLanes(hn::BitCast(halves, hn::Load(whole, &source[from_])),
                                             hn::SetTableIndices(halves, kChosenHalves[mask_].data()));
    hn::StoreU(hn::BitCast(whole, chosen), whole, &target[to_]);
#endif
  }

 private:
  unsigned mask_;
  size_t from_, to_;
};

// Keeps the flows that go on, and has `finish` move the results of the others.
template <bool kAreBursts = false, typename GoesOn, typename Finish>
HWY_INLINE void close_ranks(Lanes& lanes, GoesOn&& goes_on, Finish&& finish) {
  const size_t count = lanes.flows, width = hn::Lanes(Tag{});
  size_t kept = 0, done = lanes.done;
  const auto close = [&](size_t at, unsigned real) HWY_ATTR {
    std::array<uint8_t, 8> mask{};
    hn::StoreMaskBits(Tag{}, goes_on(at), mask.data());
    const unsigned stays = real & mask[0], ends = real ^ stays;
    const Mover out{ends, at, done}, on{stays, at, kept};
    finish(out);
    out.move(lanes.counter, lanes.last_counter);
    out.move(lanes.name, lanes.last_name);
    on.move(lanes.at_ns, lanes.at_ns);
    on.move(lanes.until_ns, lanes.until_ns);
    for (auto& field : lanes.law) on.move(field, field);
    if constexpr (kAreBursts) on.move(lanes.born_share, lanes.born_share);
    on.move(lanes.counter, lanes.counter);
    on.move(lanes.name, lanes.name);
    kept += hwy::PopCount(stays);
    done += hwy::PopCount(ends);
  };
  size_t at = 0;
  for (; at + width <= count; at += width) close(at, (1U << width) - 1);
  if (at < count) close(at, (1U << (count - at)) - 1);
  lanes.flows = static_cast<uint32_t>(kept);
  lanes.done = static_cast<uint32_t>(done);
}

class Stepper {
 public:
  // Without `births` they are not kept.
  Stepper(Lanes& lanes, double origin_ns, std::vector<uint64_t>* births, size_t kept)
      : lanes_(lanes), origin_ns_(origin_ns), births_(births), born_(kept) {}

  size_t run() {
    // A round of fewer flows would mostly wait for its own results.
    constexpr size_t kFewestInRound = 16;
    Lanes& lanes = lanes_;
    lanes.done = 0;
    while (lanes.flows >= kFewestInRound) {
      step_all();
      close_ranks(
          lanes, [&](size_t at) HWY_ATTR { return hn::Lt(load(lanes.at_ns, at), load(lanes.until_ns, at)); },
          [&](const Mover& out) HWY_ATTR { out.move(lanes.at_ns, lanes.next_ns); });
    }
    for (size_t at = 0; at < lanes.flows; ++at) finish(at);
    lanes.flows = 0;
    return born_;
  }

 private:
  // Adding kWhole rounds a double to a whole number, and leaves that in its lowest bits.
  static HWY_INLINE uint64_t birth_of(double ns, double origin_ns, uint64_t name) {
    constexpr double kWhole = 0x1.8p52, kPerNs = 1.0 / BirthBins::kTranche.count();
    const double since_ns = ns - origin_ns;
    const auto tranche = std::bit_cast<uint64_t>(since_ns * kPerNs + (kPerNs - 1) / 2 + kWhole);
    return std::bit_cast<uint64_t>(since_ns + kWhole) << 32 | ((name + tranche) & UINT32_MAX);
  }

  uint64_t* room_for(size_t count) {
    if (births_->size() < born_ + count) births_->resize(2 * (born_ + count));
    return births_->data() + born_;
  }

  void step_all() {
    Lanes& lanes = lanes_;
    const size_t count = in_whole_vectors(lanes.flows);
    if (births_ != nullptr) {
      uint64_t* const births = room_for(count);
      const double origin_ns = origin_ns_;
      for (size_t at = 0; at < count; ++at) births[at] = birth_of(lanes.at_ns[at], origin_ns, lanes.name[at]);
      born_ += lanes.flows;
    }
    for (size_t at = 0; at < count; ++at)
      lanes.at_ns[at] += law_at<Gaps>(lanes, at).draw_ns(lanes.counter[at]);
  }

  // Steps one flow to its end, using the vector's lanes for its successive gaps.
  void finish(size_t at) {
    constexpr size_t kAtOnce = 16;
    const auto gaps = law_at<Gaps>(lanes_, at);
    const double until_ns = lanes_.until_ns[at];
    const uint64_t name = lanes_.name[at];
    double next_ns = lanes_.at_ns[at];
    uint64_t counter = lanes_.counter[at];
    while (next_ns < until_ns) {
      std::array<double, kAtOnce> gap_ns;
      uint64_t ahead = counter;
#pragma GCC unroll 1
      for (double& gap : gap_ns) gap = gaps.draw_ns(ahead);
      std::array<uint64_t, kAtOnce> unwanted;
      uint64_t* const births = births_ != nullptr ? room_for(kAtOnce) : unwanted.data();
      size_t used = 0;
      for (; used < kAtOnce && next_ns < until_ns; next_ns += gap_ns[used++])
        births[used] = birth_of(next_ns, origin_ns_, name);
      counter += used * kGoldenStep;
      born_ += used;
    }
    lanes_.next_ns[lanes_.done] = next_ns;
    lanes_.last_counter[lanes_.done] = counter;
    lanes_.last_name[lanes_.done++] = name;
  }

  Lanes& lanes_;
  double origin_ns_;
  std::vector<uint64_t>* births_;
  size_t born_;
};

HWY_FLATTEN size_t run_rounds(Lanes& lanes, double origin_ns, std::vector<uint64_t>* births, size_t kept) {
  // A piece has no long gaps.
  work_out_laws(lanes, [](double peak, const OnOff& periods, bool has_pieces) HWY_ATTR {
    const Gaps gaps = Gaps::at_peak(peak, periods);
    const double within_ns = 1e9 / peak;
    return Gaps{has_pieces ? within_ns : gaps.short_ns, gaps.long_ns, has_pieces ? 0 : gaps.long_share};
  });
  return Stepper{lanes, origin_ns, births, kept}.run();
}

// Here a flow is at its piece's end.
HWY_FLATTEN void run_skips(Lanes& lanes) {
  work_out_laws(lanes, [](double peak, const OnOff& periods, bool) HWY_ATTR {
    const Bursts bursts = Bursts::at_peak(peak, periods);
    return Gaps{bursts.gap_ns, bursts.burst_ns, bursts.pause_ns};  // Any three numbers.
  });
  lanes.done = 0;
  while (lanes.flows > 0) {
    const size_t count = in_whole_vectors(lanes.flows);
    for (size_t at = 0; at < count; ++at) {
      auto bursts = law_at<Bursts>(lanes, at);
      bursts.born_share = lanes.born_share[at];
      const Bursts::Piece next = bursts.after({lanes.counter[at], lanes.at_ns[at]});
      lanes.counter[at] = next.counter;
      lanes.at_ns[at] = next.end_ns;
      lanes.first_birth_ns[at] = next.first_birth_ns;
    }
    close_ranks<true>(
        lanes,
        [&](size_t at) HWY_ATTR {
          return hn::Le(load(lanes.at_ns, at),
                        hn::Max(load(lanes.until_ns, at), load(lanes.first_birth_ns, at)));
        },
        [&](const Mover& out) HWY_ATTR {
          out.move(lanes.first_birth_ns, lanes.next_ns);
          out.move(lanes.at_ns, lanes.piece_end_ns);
        });
  }
  for (uint64_t& counter : std::span{lanes.last_counter}.first(lanes.done)) counter += Bursts::kAtFirstBirth;
}

}  // namespace skein::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace skein {

HWY_EXPORT(run_rounds);
HWY_EXPORT(run_skips);

size_t Rounds::draw(double origin_ns, std::vector<uint64_t>& space, size_t kept) {
  return HWY_DYNAMIC_DISPATCH(run_rounds)(*lanes_, origin_ns, &space, kept);
}

void Rounds::pass_over() { HWY_DYNAMIC_DISPATCH(run_rounds)(*lanes_, 0, nullptr, 0); }

void Rounds::skip_pieces() { HWY_DYNAMIC_DISPATCH(run_skips)(*lanes_); }

}  // namespace skein
#endif
