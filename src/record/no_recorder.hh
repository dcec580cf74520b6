#pragma once

#include "record/recorder.hh"

namespace skein {

// For an engine that is only timed.
class NoRecorder final : public Recorder {
 public:
  void write(const Entry& /*record*/) noexcept override {}
  void write(const Ending& /*record*/) noexcept override {}
  void write(const Hop& /*record*/) noexcept override {}
  void write(const Handover& /*record*/) noexcept override {}
  void write(const Notice& /*record*/) noexcept override {}
  void write(const LinkSample& /*record*/) noexcept override {}
  void write(const AppliedEpoch& /*record*/) noexcept override {}
  void capture(EndpointId /*endpoint*/, RunTime /*time*/, std::string_view /*packet*/) noexcept override {}
};

}  // namespace skein
