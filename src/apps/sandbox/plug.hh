#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "base/file_descriptor.hh"

namespace skein {

// Where an end of a cable takes Ethernet frames from an interface, and gives it others. They are as on a
// wire: single, with their checksums and tags. The interface is in the process's own network namespace.
// One thread may call put(), and another the rest. Failures are std::system_error.
class Plug {
 public:
  using Sink = std::function<void(std::string_view frame)>;
  // The kernel holds no sender back for a plug, so a burst must fit. Newer kernels allow a tap no more.
  static constexpr uint32_t kMostWaiting = INT16_MAX;

  virtual ~Plug() = default;

  // Passes on the next frame, or those that it stands for. False if none waits.
  virtual bool take(const Sink& sink) = 0;
  // How many frames take() will never give, since the last call.
  virtual uint64_t count_losses() = 0;
  // False, with errno, if the interface refuses it.
  virtual bool put(std::string_view frame) = 0;
  // Describes a packet for the run that went past the plug, if it has seen one.
  virtual std::optional<std::string> find_detour() { return std::nullopt; }

  // Readable when take() has work.
  int file() const { return file_.get(); }
  int interface() const { return interface_; }
  // Throws if the interface has gone.
  std::string name() const;
  bool is_running() const;
  // The longest packet that it passes on. A veth's other end may take less than it does itself.
  uint32_t mtu() const;

 protected:
  explicit Plug(FileDescriptor file) : file_(std::move(file)) {}

  FileDescriptor file_;
  int interface_ = 0;
};

class TapPlug : public Plug {
 public:
  // Opens or makes the tap. Its name may have %d. A new one gets `number`, unless that is 0.
  explicit TapPlug(const std::string& tap, int number = 0);

  // Whether it was made here, and so lasts as long as the plug.
  bool is_own() const { return is_own_; }

  bool take(const Sink& sink) override;
  uint64_t count_losses() override;
  bool put(std::string_view frame) override;

 private:
  uint64_t dropped() const;

  const FileDescriptor counts_;
  std::string frame_;
  uint64_t counted_ = 0;
  bool is_own_ = false;
};

}  // namespace skein
