#pragma once

// Boost 1.74's Asio uses std::exchange without including this.
#include <utility>
// <utility> must be included before these.
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <functional>
#include <string_view>

namespace skein {

// Reads one HTTP request from a caller who may send anything. Boost.Beast parses it, but its own limits leave
// out trailers, chunks' size lines, and a header that comes a line at a time.
class HttpRequestReader {
 public:
  using Message = boost::beast::http::request<boost::beast::http::string_body>;
  // It must keep the reader and the socket alive. What is too long gives Beast's header_limit or body_limit.
  using Done = std::function<void(boost::system::error_code)>;

  // The header may have `most_bytes`, and so may the body. Beast takes no field of 64 KiB.
  HttpRequestReader(boost::asio::ip::tcp::socket& socket, uint16_t most_bytes);

  void read_header(Done done) { read(Part::kHeader, std::move(done)); }
  void read_rest(Done done) { read(Part::kBody, std::move(done)); }
  // Drops whatever else comes, until the caller hangs up. Closing a socket that has unread bytes would reset
  // the connection, and lose the answer.
  void await_hang_up(std::function<void()> done);

  bool is_whole() const { return parser_.is_done(); }
  const Message& message() const { return parser_.get(); }
  // Without the query.
  std::string_view path() const;
  // What follows the question mark.
  std::string_view query() const;

 private:
  enum class Part : uint8_t { kHeader, kBody };

  void read(Part part, Done done);
  boost::system::error_code parse(Part part);

  boost::asio::ip::tcp::socket& socket_;
  const size_t most_bytes_;
  size_t header_bytes_ = 0, later_bytes_ = 0;
  boost::beast::flat_buffer unparsed_;
  boost::beast::http::request_parser<boost::beast::http::string_body> parser_;
};

}  // namespace skein
