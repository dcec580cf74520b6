#include "model/traffic/birth_filer.hh"

#include "model/traffic/rounds.hh"
#include "model/traffic/size_lanes.hh"

namespace skein {
namespace {

// Gives a birth that has been counted its place, its flow's pattern and its time.
[[gnu::always_inline]] inline Birth& place(uint64_t birth, const Sender* senders, BirthBins::Filer filer) {
  Birth& placed = filer.place(BirthTag::bin(birth));
  placed = {senders[BirthTag::sender(birth)].pattern, Rounds::time_of(birth)};
  return placed;
}

// The size of a birth whose flow has only one, which its pattern holds.
struct OnlySize {
  uint32_t of(const Birth& pattern, size_t /*at*/) const { return pattern.bytes(); }
  void set(Birth& /*birth*/, size_t /*at*/) const {}
};

struct DrawnSizes {
  const uint64_t* sizes;

  uint32_t of(const Birth& /*pattern*/, size_t at) const { return static_cast<uint32_t>(sizes[at]); }
  void set(Birth& birth, size_t at) const { birth.set_bytes(of(birth, at)); }
};

}  // namespace

template <typename Word, typename Use>
void BirthFiler::with_sizes(const Task& task, std::span<const Word> births, Use&& use) {
  if (!demand_.has_mixed_sizes()) return use(OnlySize{});
  if (sizes_.size() < births.size()) sizes_.resize(2 * births.size());
  const std::span<uint64_t> sizes{sizes_.data(), births.size()};
  const Sender* const senders = task.senders;
  const auto word = [=](size_t at) { return static_cast<uint64_t>(births[at]); };
  for (size_t at = 0; at < births.size(); ++at)
    sizes[at] = word(at) >> 32 << 32 | senders[BirthTag::sender(word(at))].pattern.flow();
  draw_size_bits(demand_, task.block_start, sizes);
  for (size_t at = 0; at < births.size(); ++at)
    sizes[at] = demand_.size_from(senders[BirthTag::sender(word(at))].entry, sizes[at]);
  use(DrawnSizes{sizes_.data()});
}

void BirthFiler::file_unbooked(const Task& task, std::span<const uint64_t> births, BirthBins::Filer filer) {
  with_sizes(task, births, [births, filer, senders = task.senders](auto sizes) {
    for (size_t at = 0; at < births.size(); ++at) sizes.set(place(births[at], senders, filer), at);
  });
}

void BirthFiler::file_from_gateways(const Task& task, BirthBins& bins) {
  const std::span<const uint64_t> drawn = task.drawn;
  const BirthBins::Filer filer = bins.start(drawn.size());
#pragma GCC unroll 4
  for (size_t at = 0; at < drawn.size(); ++at) {
    filer.prefetch(at);
    filer.count(BirthTag::bin(drawn[at]));
  }
  bins.lay_out();
  file_unbooked(task, drawn, filer);
}

// An uplink takes its terminal's packets by time, and then by flow. A flow's own are drawn in order, so only
// those that share an uplink are sorted.
void BirthFiler::file_from_terminals(const Task& task, BirthBins& bins, AccessLinks& uplinks,
                                     EpochCursor& cursor, const Epoch& epoch) {
  const std::span<const uint64_t> drawn = task.drawn;
  const Sender* const senders = task.senders;
  const BirthBins::Filer filer = bins.start(drawn.size());
  if (apart_.size() < drawn.size()) {
    in_order_.resize(2 * drawn.size());
    apart_.resize(in_order_.size());
  }
  Drawn* const in_order = in_order_.data();
  uint64_t* const apart = apart_.data();
  size_t sharing = 0;
#pragma GCC unroll 4
  for (size_t at = 0; at < drawn.size(); ++at) {
    filer.prefetch(at);
    const uint64_t birth = drawn[at];
    filer.count(BirthTag::bin(birth));
    in_order[at - sharing] = Drawn{birth};
    apart[sharing] = birth;
    sharing += birth / BirthTag::kSharesUplink % 2;
  }
  bins.lay_out();

  uint64_t* const unbooked = std::partition(apart, apart + sharing, [&](uint64_t birth) {
    return senders[BirthTag::sender(birth)].pattern.is_ordinary();
  });
  file_unbooked(task, {unbooked, apart + sharing}, filer);
  sorter_(apart, static_cast<size_t>(unbooked - apart), hwy::SortAscending{});
  const Drawn* const end = std::transform(apart, unbooked, in_order + (drawn.size() - sharing),
                                          [](uint64_t birth) { return Drawn{birth}; });

  const std::span<const Drawn> booked{in_order, end};
  const double weight = demand_.sample_weight();
  with_sizes(task, booked, [&](auto sizes) {
    const auto drawn_at = [=](size_t at) { return index_of(in_order[at]); };
    const auto born = [=, start = task.block_start](size_t at) {
      return start + Rounds::time_of(drawn_at(at));
    };
    const auto sender = [=](size_t at) { return &senders[BirthTag::sender(drawn_at(at))]; };
    uplinks.book_all(
        cursor, epoch, booked.size(),
        [=, &uplinks, count = booked.size()](size_t at) {
          constexpr size_t kAhead = 8;  // A task's links do not all fit in the first level of the cache.
          if (at + kAhead < count) uplinks.prefetch(sender(at + kAhead)->terminal);
          uint32_t bytes = sizes.of(sender(at)->pattern, at);
          if (weight != 1 && sender(at)->pattern.word() == 0) bytes = lump_bytes(bytes, weight);
          return AccessLinks::Entrant{sender(at)->terminal, bytes, born(at)};
        },
        [=](size_t at) {
          const Birth& pattern = sender(at)->pattern;
          return Passenger{born(at), pattern.flow(), pattern.word(), pattern.to(), 0, born(at)};
        },
        [=](size_t at, std::optional<Booking> booking) {
          const Nanos delay = booking ? booking->arrival - born(at) : Nanos{0};
          Birth& birth = place(drawn_at(at), senders, filer);
          sizes.set(birth, at);
          if (!booking) [[unlikely]]
            return birth.set_aside();
          booking->fate == Fate::kDelivered ? birth.set_delay(delay) : birth.drop(booking->fate);
        });
  });
}

}  // namespace skein
