#include "dataplane/edge/edge_share.hh"

namespace skein {

EdgeShare::EdgeShare(const Receiver::Setup& receiver, EndpointLinks::Setup links,
                     const Transmitter::Setup& transmitter, Sandbox& sandbox, StationShare share)
    : receiver_(receiver, share, sandbox.take_receiving_socket(share.remainder), std::move(links),
                transmitters_) {
  const uint32_t most = Receiver::transmitters(sandbox.is_steered());
  const size_t count = std::min<size_t>(share.size_among(receiver.stations.size()), most);
  for (size_t place = 0; place < count; ++place) {
    const StationShare part{share.station_at(place), share.divisor * most};
    transmitters_.emplace_back(transmitter, part, sandbox);
  }
}

void EdgeShare::add_tasks_to(std::vector<Task*>& tasks) {
  tasks.push_back(&receiver_);
  for (Transmitter& transmitter : transmitters_) tasks.push_back(&transmitter);
}

void EdgeShare::finish() {
  receiver_.close_entry();
  receiver_.finish();
  for (Transmitter& transmitter : transmitters_) transmitter.finish();
}

}  // namespace skein
