#include "apps/api/endpoint_api.hh"

#include <fcntl.h>
#include <sys/resource.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <set>
#include <thread>

#include "apps/api/api_connection.hh"
#include "apps/api/link_choice.hh"
#include "apps/api/messages.hh"
#include "apps/api/notice_publisher.hh"
#include "apps/api/on_board.hh"
#include "apps/api/steering.hh"
#include "base/errors.hh"
#include "base/thread_failures.hh"

namespace skein {
namespace {

// Every endpoint may be due a notice at once, and waking a reader takes tens of microseconds.
constexpr size_t kEndpointsPerThread = 64;
constexpr size_t kMostConnections = 64;  // For each endpoint. More wait in the kernel's backlog.
constexpr size_t kSureConnections = 2;   // A stream and a request, however short the host is.
constexpr auto kAcceptPause = std::chrono::milliseconds{20};

// The last quarter of its descriptors is for the host's own work. The kernel gives out the lowest that is
// free.
bool has_spare_descriptor(int any_open) {
  const int lowest_free = ::fcntl(any_open, F_DUPFD_CLOEXEC, 0);
  if (lowest_free < 0) return false;
  ::close(lowest_free);
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return static_cast<rlim_t>(lowest_free) < limit.rlim_cur / 4 * 3;
}

std::vector<EndpointId> links_heard_at(const Scenario& scenario, const std::vector<ApiListener>& listeners) {
  std::set<EndpointId> links;
  for (const ApiListener& listener : listeners)
    std::ranges::copy(links_heard_by(scenario, listener.endpoint), std::inserter(links, links.end()));
  return {links.begin(), links.end()};
}

}  // namespace

class EndpointApi::Service {
 public:
  Service(const ApiSetup& setup, std::vector<ApiListener> listeners)
      : network_(setup.network),
        clock_(setup.clock),
        cores_(setup.cores),
        steering_(setup),
        links_(links_heard_at(scenario_, listeners)),
        board_(with_audience(setup), links_,
               [this](EndpointId link, std::string_view line) { post(link, line); }) {
    for (const EndpointId link : links_) {
      if (are_notices_awaited(scenario_, link)) awaited_.insert(link);
    }
    for (ApiListener& listener : listeners) {
      ports_.emplace(listener.endpoint,
                     ApiPort{listener.endpoint,
                             {loop_, boost::asio::ip::tcp::v4(), listener.socket.release()},
                             boost::asio::steady_timer(loop_)});
    }
  }

  ~Service() {
    if (!thread_.joinable()) return;
    loop_.stop();
    thread_.join();
    guarded([this] {
      board_.advance();
      for (auto& [endpoint, port] : ports_) {
        for (const auto& connection : port.connections) connection->finish();
      }
    });
  }

  void start(int64_t start_unix_ns) {
    board_.set_start(start_unix_ns);
    thread_ = std::thread([this] {
      guarded([this] {
        name_and_pin_thread("skein-api", cores_);
        tick();
        for (auto& [endpoint, port] : ports_) accept(port);
        loop_.run();
      });
    });
  }

  void lose(EndpointId link) {
    if (std::ranges::binary_search(links_, link))
      boost::asio::post(loop_, [this, link] { board_.lose(link); });
  }

 private:
  struct ApiPort {
    EndpointId endpoint{};
    boost::asio::ip::tcp::acceptor acceptor;
    boost::asio::steady_timer pause;
    std::vector<std::shared_ptr<ApiConnection>> connections;
  };

  // Keeps notices' Unix times right when the wall clock is stepped, or drifts from the run's clock on a
  // cluster. While the two agree within the error of measuring, it keeps the start time that the result
  // records.
  void follow_wall_clock() {
    const RunTime before = clock_.now();
    const Nanos wall = std::chrono::system_clock::now().time_since_epoch();
    const RunTime after = clock_.now();
    const Nanos start = wall - before.time_since_epoch();
    const Nanos doubt = after - before + clock_.error_bound() + kLateAfter;
    if (after - before < kLateAfter && std::chrono::abs(start - Nanos{board_.start_unix_ns()}) > doubt)
      board_.set_start(start.count());
  }

  ApiSetup with_audience(ApiSetup setup) {
    setup.audience = [this](EndpointId link) {
      const EndpointId first{scenario_.endpoints[index_of(link)].link.first.value_or(index_of(link))};
      return Notice::Audience{!readers_of(link).empty(), awaited_.contains(link), !ports_.contains(first)};
    };
    return setup;
  }

  void post(EndpointId link, std::string_view line) {
    for (const auto& reader : readers_of(link)) reader->stream(line);
  }

  std::vector<std::shared_ptr<ApiConnection>>& readers_of(EndpointId link) {
    std::erase_if(readers_[link], [](const auto& reader) { return !reader->is_open(); });
    return readers_[link];
  }

  void tick() {
    steering_.keep_up();
    follow_wall_clock();
    const RunTime next = board_.advance();
    timer_.expires_after(next - clock_.now());
    timer_.async_wait([this](boost::system::error_code) { tick(); });
  }

  void accept(ApiPort& port) {
    std::erase_if(port.connections, [](const auto& connection) { return !connection->is_open(); });
    const size_t held = port.connections.size();
    if (held >= kMostConnections ||
        (held >= kSureConnections && !has_spare_descriptor(port.acceptor.native_handle())))
      return accept_later(port);
    port.acceptor.async_accept(
        [this, &port](boost::system::error_code error, boost::asio::ip::tcp::socket socket) {
          if (error) return accept_later(port);
          port.connections.push_back(std::make_shared<ApiConnection>(std::move(socket)));
          port.connections.back()->start(
              [this, &port](ApiConnection& connection, const ApiConnection::Request& request) {
                answer(port.endpoint, connection, request);
              });
          accept(port);
        });
  }

  void accept_later(ApiPort& port) {
    port.pause.expires_after(kAcceptPause);
    port.pause.async_wait([this, &port](boost::system::error_code) { accept(port); });
  }

  void answer(EndpointId endpoint, ApiConnection& connection, const ApiConnection::Request& request) {
    using Status = ApiConnection::Status;
    using Method = ApiConnection::Method;
    follow_wall_clock();
    const std::string_view path = request.path;
    if (path != "/link" && path != "/notices" && path != "/satellites" && path != "/handover" &&
        !is_asked_on_board(path))
      return connection.reply(Status::not_found,
                              error_message("use /link, /notices, /satellites or /handover; on a satellite, "
                                            "also /position, /neighbours or /contacts"));
    const Method method = path == "/handover" ? Method::post : Method::get;
    if (request.method == Method::options) return connection.offer_method(method);
    if (request.method != method) return connection.refuse_method(method);
    const LinkChoice choice = choose_links(scenario_, endpoint, request.query, path == "/notices");
    if (choice.links.empty()) return connection.reply(Status::not_found, error_message(choice.problem));
    endpoint = choice.links.front();
    if (path == "/handover") {
      steering_.ask(endpoint, connection, request.body);
      return await_handovers();
    }
    if (path == "/notices") {
      connection.begin_stream();
      for (const EndpointId link : choice.links) {
        readers_of(link).push_back(connection.shared_from_this());
        connection.stream(board_.open_notices(link));
      }
      return;
    }
    try {
      const std::optional<std::string> json = present_state(endpoint, request);
      connection.reply(json ? Status::ok : Status::service_unavailable,
                       json.value_or(error_message("the link state is running late; ask again")));
    } catch (const InputError& error) {
      connection.reply(Status::bad_request, error_message(error.what()));
    }
  }

  // Nothing if the present epoch is not built yet.
  std::optional<std::string> present_state(EndpointId endpoint, const ApiConnection::Request& request) {
    if (request.path == "/link") return board_.present_link(endpoint);
    if (request.path == "/satellites") return steering_.present_satellites(endpoint, board_.start_unix_ns());
    const Epoch* const epoch = steering_.present_epoch();
    if (epoch == nullptr) return std::nullopt;
    return answer_on_board(network_, *epoch, {endpoint, request.path, request.query, board_.start_unix_ns()});
  }

  void await_handovers() {
    if (!steering_.reply(board_.start_unix_ns())) return;
    steering_timer_.expires_after(std::chrono::milliseconds{1});
    steering_timer_.async_wait([this](boost::system::error_code cancelled) {
      if (!cancelled) await_handovers();
    });
  }

  const Network& network_;
  const Scenario& scenario_ = network_.scenario();
  const RunClock& clock_;
  Cores cores_;
  boost::asio::io_context loop_{1};
  boost::asio::steady_timer timer_{loop_}, steering_timer_{loop_};
  Steering steering_;
  std::multimap<EndpointId, ApiPort> ports_;
  std::map<EndpointId, std::vector<std::shared_ptr<ApiConnection>>> readers_;  // Of each link's notices.
  std::set<EndpointId> awaited_;
  const std::vector<EndpointId> links_;
  NoticePublisher board_;
  std::thread thread_;
};

EndpointApi::EndpointApi(const ApiSetup& setup, std::vector<ApiListener> listeners) {
  const size_t threads = (listeners.size() + kEndpointsPerThread - 1) / kEndpointsPerThread;
  std::vector<std::vector<ApiListener>> shares(threads);
  std::map<EndpointId, size_t> turns;  // One thread has all of an endpoint's.
  for (ApiListener& listener : listeners) {
    const size_t turn = turns.try_emplace(listener.endpoint, turns.size()).first->second;
    shares[turn % threads].push_back(std::move(listener));
  }
  for (std::vector<ApiListener>& share : shares)
    services_.push_back(std::make_unique<Service>(setup, std::move(share)));
}

EndpointApi::~EndpointApi() = default;

void EndpointApi::start(int64_t start_unix_ns) {
  for (const auto& service : services_) service->start(start_unix_ns);
}

void EndpointApi::lose(EndpointId endpoint) {
  for (const auto& service : services_) service->lose(endpoint);
}

void EndpointApi::stop() { services_.clear(); }

}  // namespace skein
