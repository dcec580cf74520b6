#include "apps/api/api_connection.hh"

#include <boost/beast/http/chunk_encode.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

#include "apps/api/messages.hh"

namespace skein {
namespace {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr uint32_t kLongestRequest = 8192;
constexpr size_t kLongestBacklog = size_t{256} << 10;
constexpr unsigned kHttp11 = 11;

http::response<http::string_body> response_with(http::status status, const char* content_type) {
  http::response<http::string_body> response{status, kHttp11};
  response.set(http::field::cache_control, "no-store");
  response.set(http::field::content_type, content_type);
  response.keep_alive(false);
  return response;
}

template <typename Message>
std::string serialized(const Message& message) {
  std::ostringstream bytes;
  bytes << message;
  return bytes.str();
}

}  // namespace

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
  request_.header_limit(kLongestRequest);
  request_.body_limit(kLongestRequest);
  http::async_read_header(
      socket_, received_, request_,
      [this, self = shared_from_this(), handler = std::move(handler)](error_code error, size_t) {
        if (!error && !request_.is_done()) return read_body(handler);
        handle(error, handler);
        wait_for_hang_up();
      });
}

void ApiConnection::read_body(Handler handler) {
  const auto& header = request_.get();
  // Such a client holds its body back until it is asked for.
  if (header.version() >= kHttp11 && boost::beast::iequals(header[http::field::expect], "100-continue")) {
    const std::string go_on = serialized(http::response<http::string_body>{http::status::continue_, kHttp11});
    send(boost::asio::buffer(go_on));
  }
  http::async_read(socket_, received_, request_,
                   [this, self = shared_from_this(), handler = std::move(handler)](error_code error, size_t) {
                     handle(error, handler);
                     wait_for_hang_up();
                   });
}

void ApiConnection::handle(error_code error, const Handler& handler) {
  if (error == http::error::header_limit)
    return reply(Status::request_header_fields_too_large, error_message("the request is too long"));
  if (error == http::error::body_limit)
    return reply(Status::payload_too_large, error_message("the request is too long"));
  if (error) return reply(Status::bad_request, error_message("use HTTP/1.1"));
  const auto& request = request_.get();
  // Some clients hold back a stream's lines unless it comes in chunks.
  is_chunked_ = request.version() >= kHttp11;
  const std::string_view target{request.target().data(), request.target().size()};
  handler(*this, {request.method(), target.substr(0, target.find('?')), request.body()});
}

// The client closes first. Closing with its bytes unread would reset the connection and lose the answer.
void ApiConnection::wait_for_hang_up() {
  constexpr size_t kDiscardBytes = 512;
  socket_.async_read_some(received_.prepare(kDiscardBytes),
                          [this, self = shared_from_this()](error_code error, size_t) {
                            if (!error) return wait_for_hang_up();
                            has_hung_up_ = true;
                            if (is_replied_ || is_stream_) close();
                          });
}

void ApiConnection::refuse_method(Method allowed) {
  reply(Status::method_not_allowed, error_message("use " + std::string{http::to_string(allowed)}), allowed);
}

void ApiConnection::reply(Status status, std::string json) {
  reply(status, std::move(json), Method::unknown);
}

void ApiConnection::reply(Status status, std::string json, Method allowed) {
  is_replied_ = true;
  auto response = response_with(status, "application/json");
  if (allowed != Method::unknown) response.set(http::field::allow, http::to_string(allowed));
  response.body() = std::move(json);
  response.prepare_payload();
  const std::string bytes = serialized(response);
  send(boost::asio::buffer(bytes));
  if (has_hung_up_) close();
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
