#pragma once

#include <memory>
#include <vector>

#include "base/cores.hh"
#include "base/file_descriptor.hh"
#include "base/run_clock.hh"
#include "model/scenario/changes.hh"
#include "model/topology/network.hh"
#include "record/recorder.hh"

namespace skein {

class Timeline;

struct ApiListener {
  EndpointId endpoint{};
  // A listening IPv4 TCP socket, made inside the endpoint's namespace. The socket that a request arrives on
  // identifies its endpoint.
  FileDescriptor socket;
};

struct ApiSetup {
  const Network& network;
  Timeline& timeline;
  const RunClock& clock;  // Not read before start().
  Recorder& recorder;
  Cores cores;  // For its threads. Empty leaves them unpinned.
  RequestChange request_change;
  std::function<Notice::Audience(EndpointId)> audience;  // For a NoticePublisher. EndpointApi gives its own.
};

// Serves SKEIN_API to one host's endpoints, and writes their Handover and Notice records.
class EndpointApi {
 public:
  // Takes the listeners of each local endpoint, servers too. That of a first link answers for the others.
  // Makes EpochCursors.
  EndpointApi(const ApiSetup& setup, std::vector<ApiListener> listeners);
  ~EndpointApi();

  // `start_unix_ns` is run time 0.
  void start(int64_t start_unix_ns);
  // Another host has been lost with that endpoint. Those with its notices are told.
  void lose(EndpointId endpoint);
  // Records what is due by now, ends the streams and joins the threads. The destructor calls it too.
  void stop();

 private:
  class Service;
  std::vector<std::unique_ptr<Service>> services_;
};

}  // namespace skein
