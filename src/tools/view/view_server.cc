#include "tools/view/view_server.hh"

#include <fmt/format.h>
#include <strings.h>

#include <deque>
#include <regex>
#include <thread>

#include "base/decimal.hh"
#include "base/errors.hh"
#include "base/remark.hh"
#include "cluster/transport/socket.hh"
#include "tools/view/background.hh"
#include "tools/view/view_connection.hh"

namespace skein {
namespace {

// Each takes a descriptor from the run's client, which usually has 1,024.
constexpr size_t kMostViewConnections = 128;

struct Authority {
  std::string host;
  std::optional<int> port;
};

// HOST, HOST:PORT, [IPV6] or [IPV6]:PORT.
std::optional<Authority> parse_authority(const std::string& text) {
  static const std::regex kForm(R"((?:\[([^\]]+)\]|([^:\[\]]+))(?::([0-9]{1,5}))?)");
  std::smatch found;
  if (text.size() > 300 || !std::regex_match(text, found, kForm)) return std::nullopt;
  return Authority{without_leading_zeros(found[1].str() + found[2].str()),
                   found[3].matched ? std::optional(std::stoi(found[3])) : std::nullopt};
}

// Any web page can point a name of its own at 127.0.0.1, and then read what is served there.
bool asks_for_loopback(const HttpRequestReader::Message& request, const std::string& own_name) {
  const std::optional<Authority> asked =
      parse_authority(std::string{request[boost::beast::http::field::host]});
  return asked && (::strcasecmp(asked->host.c_str(), own_name.c_str()) == 0 || spells_loopback(asked->host));
}

Authority place_named(const std::string& address) {
  const bool is_port = address.find_first_not_of("0123456789") == std::string::npos;
  const std::optional<Authority> place = parse_authority(is_port ? "127.0.0.1:" + address : address);
  if (!place || !place->port || *place->port > UINT16_MAX)
    throw InputError(
        fmt::format("--view-address \"{}\" is not an address; write PORT or ADDRESS:PORT", address));
  return *place;
}

FileDescriptor listen_for_view(const Authority& place, const std::string& address) try {
  return listen_on(place.host, static_cast<uint16_t>(place.port.value_or(0)));
} catch (const std::runtime_error&) {
  throw InputError(
      fmt::format("the view cannot listen on {}: the port is taken, or the address is not this machine's; "
                  "choose another with --view-address, where port 0 is any that is free",
                  address));
}

}  // namespace

class ViewServer::Service {
 public:
  // The kernel is asked about loopback, because many names lead there: on Debian, the machine's own does.
  Service(Board& board, FileDescriptor listener, std::string own_name)
      : board_(board), own_name_(std::move(own_name)), is_on_loopback_(is_bound_to_loopback(listener.get())) {
    // The protocol matters only to a socket that Asio opens.
    acceptor_.assign(boost::asio::ip::tcp::v6(), listener.release());
    accept();
    thread_ = std::jthread([this] { serve(); });
  }
  ~Service() { loop_.stop(); }

 private:
  void serve() noexcept {
    try {
      step_into_background("skein-view");
      loop_.run();
    } catch (const std::exception& error) {
      remark("skein: the live view has stopped, and the run goes on: {}\n", error.what());
    }
  }

  void accept() {
    acceptor_.async_accept([this](boost::system::error_code error, boost::asio::ip::tcp::socket socket) {
      if (error) return accept_later();
      take(std::move(socket));
      accept();
    });
  }

  void accept_later() {
    pause_.expires_after(std::chrono::milliseconds{50});
    pause_.async_wait([this](boost::system::error_code) { accept(); });
  }

  // The oldest makes room. Refusing the newest would let slow callers keep everyone out.
  void take(boost::asio::ip::tcp::socket socket) {
    std::erase_if(connections_, [](const auto& each) { return each.expired(); });
    if (connections_.size() == kMostViewConnections) {
      connections_.front().lock()->close();
      connections_.pop_front();
    }
    const auto connection = std::make_shared<ViewConnection>(std::move(socket));
    connections_.push_back(connection);
    connection->start([this](const HttpRequestReader& request) { return answer(request); });
  }

  ViewConnection::Answer answer(const HttpRequestReader& request) const {
    using Status = ViewConnection::Status;
    using Method = boost::beast::http::verb;
    if (is_on_loopback_ && !asks_for_loopback(request.message(), own_name_)) {
      return ViewConnection::refusal(Status::forbidden,
                                     "ask for localhost or 127.0.0.1, or give skein another --view-address");
    }
    if (const Method method = request.message().method(); method != Method::get && method != Method::head)
      return ViewConnection::refusal(Status::method_not_allowed, "the view is read-only");
    std::shared_ptr<const Document> document = board_.document(std::string{request.path()});
    if (!document)
      return ViewConnection::refusal(Status::not_found, "there is nothing here; try / or /metrics");
    return {Status::ok, std::move(document)};
  }

  Board& board_;
  const std::string own_name_;
  const bool is_on_loopback_;
  boost::asio::io_context loop_{1};
  boost::asio::ip::tcp::acceptor acceptor_{loop_};
  boost::asio::steady_timer pause_{loop_};
  std::deque<std::weak_ptr<ViewConnection>> connections_;  // Oldest first.
  std::jthread thread_;
};

ViewServer::ViewServer(Board& board, const std::string& address) {
  const Authority place = place_named(address);
  FileDescriptor listener = listen_for_view(place, address);
  const bool is_ipv6 = place.host.find(':') != std::string::npos;
  url_ =
      fmt::format("http://{}:{}/", is_ipv6 ? '[' + place.host + ']' : place.host, bound_port(listener.get()));
  service_ = std::make_unique<Service>(board, std::move(listener), place.host);
}

ViewServer::~ViewServer() = default;

void ViewServer::check_address(const std::string& address) { place_named(address); }

}  // namespace skein
