#include "cluster/clock/heartbeat.hh"

#include "cluster/transport/codec.hh"

namespace skein {
namespace {

// 18 years: beyond any uptime, and sums of a few such times cannot overflow.
constexpr int64_t kLongestTime = int64_t{1} << 59;

Nanos read_time(FieldReader& fields) {
  const auto count = fields.number<int64_t>();
  if (count > kLongestTime || count < -kLongestTime) throw WireError("a heartbeat has an impossible time");
  return Nanos{count};
}

}  // namespace

std::string encode(const Heartbeat& beat) {
  FieldWriter fields;
  fields.number(beat.kernel).number(beat.sent.count()).flag(beat.echo.has_value());
  if (beat.echo) fields.number(beat.echo->sent.count()).number(beat.echo->received.count());
  fields.flag(beat.settled).number(beat.correction.count()).number(beat.ahead_of_leader.count());
  fields.number(beat.error_bound.count()).number(beat.bounded).number(beat.leader);
  fields.number(beat.slew.total.count()).number(beat.slew.ppm).flag(beat.is_last_warning);
  fields.number(beat.in_touch).flag(beat.has_stuck_stream);
  return fields.take();
}

Heartbeat decode_heartbeat(std::string_view message) {
  FieldReader fields{message};
  Heartbeat beat;
  beat.kernel = fields.number<uint64_t>();
  beat.sent = read_time(fields);
  if (fields.flag()) beat.echo = Trip{read_time(fields), read_time(fields)};
  beat.settled = fields.flag();
  beat.correction = read_time(fields);
  beat.ahead_of_leader = read_time(fields);
  beat.error_bound = read_time(fields);
  beat.bounded = fields.number<HostSet>();
  beat.leader = fields.number<HostId>();
  beat.slew = {read_time(fields), fields.number<int32_t>()};
  if (beat.slew.ppm < -Slew::kFastestPpm || beat.slew.ppm > Slew::kFastestPpm)
    throw WireError("a heartbeat has an impossible slew");
  beat.is_last_warning = fields.flag();
  beat.in_touch = fields.number<HostSet>();
  beat.has_stuck_stream = fields.flag();
  fields.expect_end();
  return beat;
}

}  // namespace skein
