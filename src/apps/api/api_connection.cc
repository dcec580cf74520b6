#include "apps/api/api_connection.hh"

#include <boost/beast/http/chunk_encode.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

#include "apps/api/messages.hh"

namespace skein {
namespace {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr uint16_t kLongestRequest = 8192;
// For a client to finish a request that it has begun, and to hang up once it has its answer.
constexpr std::chrono::seconds kClientTime{5};
constexpr size_t kLongestBacklog = size_t{256} << 10;
constexpr unsigned kHttp11 = 11;

// Any page may read an answer. Only a browser on the endpoint reaches the API, and only from the run's
// endpoints can it have loaded a page.
http::response<http::string_body> response_with(http::status status, const char* content_type) {
  http::response<http::string_body> response{status, kHttp11};
  response.set(http::field::cache_control, "no-store");
  response.set(http::field::content_type, content_type);
  response.set(http::field::access_control_allow_origin, "*");
  response.keep_alive(false);
  return response;
}

http::response<http::string_body> json_response(http::status status, std::string json) {
  auto response = response_with(status, "application/json");
  response.body() = std::move(json);
  return response;
}

template <typename Message>
std::string serialized(const Message& message) {
  std::ostringstream bytes;
  bytes << message;
  return bytes.str();
}

}  // namespace

ApiConnection::ApiConnection(tcp::socket socket)
    : socket_(std::move(socket)), deadline_(socket_.get_executor()), request_(socket_, kLongestRequest) {}

template <typename Buffers>
void ApiConnection::send(const Buffers& bytes) {
  if (unsent_.size() > kLongestBacklog) return close();
  unsent_.commit(boost::asio::buffer_copy(unsent_.prepare(boost::asio::buffer_size(bytes)), bytes));
  flush();
}

void ApiConnection::start(Handler handler) {
  error_code ignored;
  socket_.set_option(tcp::no_delay(true), ignored);
  socket_.non_blocking(true, ignored);
  socket_.async_wait(tcp::socket::wait_read,
                     [self = shared_from_this(), handler = std::move(handler)](error_code) mutable {
                       self->read_header(std::move(handler));
                     });
}

void ApiConnection::limit_wait() {
  deadline_.expires_after(kClientTime);
  deadline_.async_wait([weak = weak_from_this()](error_code cancelled) {
    if (const auto self = weak.lock(); self && !cancelled) self->close();
  });
}

void ApiConnection::read_header(Handler handler) {
  limit_wait();
  request_.read_header([this, self = shared_from_this(), handler = std::move(handler)](error_code error) {
    error || request_.is_whole() ? handle(error, handler) : read_body(handler);
  });
}

void ApiConnection::read_body(Handler handler) {
  const auto& header = request_.message();
  // Such a client holds its body back until it is asked for.
  if (header.version() >= kHttp11 && boost::beast::iequals(header[http::field::expect], "100-continue")) {
    const std::string go_on = serialized(http::response<http::string_body>{http::status::continue_, kHttp11});
    send(boost::asio::buffer(go_on));
  }
  request_.read_rest([this, self = shared_from_this(), handler = std::move(handler)](error_code error) {
    handle(error, handler);
  });
}

void ApiConnection::handle(error_code error, const Handler& handler) {
  deadline_.cancel();
  wait_for_hang_up();
  if (error == http::error::header_limit)
    return reply(Status::request_header_fields_too_large, error_message("the request is too long"));
  if (error == http::error::body_limit)
    return reply(Status::payload_too_large, error_message("the request is too long"));
  if (error) return reply(Status::bad_request, error_message("use HTTP/1.1"));
  const auto& request = request_.message();
  // Some clients hold back a stream's lines unless it comes in chunks.
  is_chunked_ = request.version() >= kHttp11;
  try {
    handler(*this, {request.method(), request_.path(), request.body(), request_.query()});
  } catch (const std::exception& failure) {
    if (is_replied_ || is_stream_) return close();
    reply(Status::service_unavailable, error_message(failure.what()));
  }
}

void ApiConnection::wait_for_hang_up() {
  request_.await_hang_up([this, self = shared_from_this()] {
    has_hung_up_ = true;
    if (is_replied_ || is_stream_) close();
  });
}

void ApiConnection::refuse_method(Method allowed) {
  auto response = json_response(Status::method_not_allowed,
                                error_message("use " + std::string{http::to_string(allowed)}));
  response.set(http::field::allow, http::to_string(allowed));
  reply(std::move(response));
}

void ApiConnection::offer_method(Method allowed) {
  auto response = response_with(Status::ok, "text/plain");
  response.set(http::field::allow, http::to_string(allowed));
  response.set(http::field::access_control_allow_methods, http::to_string(allowed));
  response.set(http::field::access_control_allow_headers, "*");
  response.set("Access-Control-Allow-Private-Network", "true");  // Chromium asks before it calls loopback.
  reply(std::move(response));
}

void ApiConnection::reply(Status status, std::string json) { reply(json_response(status, std::move(json))); }

void ApiConnection::reply(Response response) {
  is_replied_ = true;
  response.prepare_payload();
  const std::string bytes = serialized(response);
  send(boost::asio::buffer(bytes));
  has_hung_up_ ? close() : limit_wait();
}

void ApiConnection::begin_stream() {
  is_stream_ = true;
  auto response = response_with(Status::ok, "application/x-ndjson");
  response.chunked(is_chunked_);
  const std::string header = serialized(response.base());
  send(boost::asio::buffer(header));
}

void ApiConnection::stream(std::string_view lines) {
  if (!is_stream_ || lines.empty()) return;
  const boost::asio::const_buffer bytes{lines.data(), lines.size()};
  is_chunked_ ? send(http::make_chunk(bytes)) : send(bytes);
}

void ApiConnection::finish() {
  if (is_stream_ && is_chunked_) send(http::make_chunk_last());
  close();
}

// Writes at once what the kernel will take, so that a notice never waits for a turn of the event loop.
void ApiConnection::flush() {
  if (is_blocked_ || !is_open()) return;
  error_code error;
  while (unsent_.size() > 0 && !error) unsent_.consume(socket_.write_some(unsent_.data(), error));
  if (error == boost::asio::error::would_block) {
    is_blocked_ = true;
    socket_.async_wait(tcp::socket::wait_write, [this, self = shared_from_this()](error_code) {
      is_blocked_ = false;
      flush();
    });
  } else if (error) {
    close();
  } else if (is_replied_) {
    socket_.shutdown(tcp::socket::shutdown_send, error);
  }
}

void ApiConnection::close() {
  error_code ignored;
  socket_.close(ignored);
}

}  // namespace skein
