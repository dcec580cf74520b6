#include "base/http_request.hh"

#include <algorithm>

namespace skein {
namespace {

namespace http = boost::beast::http;
using boost::system::error_code;

constexpr size_t kHttpReadBytes = 2048;
// Chunks of one byte make a body six times as long.
constexpr size_t kMostFraming = 8;

}  // namespace

HttpRequestReader::HttpRequestReader(boost::asio::ip::tcp::socket& socket, uint16_t most_bytes)
    : socket_(socket), most_bytes_(most_bytes) {
  parser_.header_limit(most_bytes);
  parser_.body_limit(most_bytes);
}

std::string_view HttpRequestReader::path() const {
  const std::string_view target{message().target().data(), message().target().size()};
  return target.substr(0, target.find('?'));
}

std::string_view HttpRequestReader::query() const {
  const std::string_view target{message().target().data(), message().target().size()};
  return target.substr(std::min(path().size() + 1, target.size()));
}

void HttpRequestReader::read(Part part, Done done) {
  if (const error_code outcome = parse(part); outcome != http::error::need_more) return done(outcome);
  socket_.async_read_some(unparsed_.prepare(std::min(kHttpReadBytes, most_bytes_ - unparsed_.size())),
                          [this, part, done = std::move(done)](error_code error, size_t count) mutable {
                            if (error) return done(error);
                            unparsed_.commit(count);
                            read(part, std::move(done));
                          });
}

error_code HttpRequestReader::parse(Part part) {
  error_code error;
  while (!error && !(part == Part::kHeader ? parser_.is_header_done() : parser_.is_done())) {
    if (unparsed_.size() == 0) return http::error::need_more;
    const bool is_in_header = !parser_.is_header_done();
    const size_t parsed = parser_.put(unparsed_.data(), error);
    unparsed_.consume(parsed);
    (is_in_header ? header_bytes_ : later_bytes_) += parsed;
    const bool is_full = error == http::error::need_more && unparsed_.size() == most_bytes_;
    if (is_full || header_bytes_ > most_bytes_ || later_bytes_ > kMostFraming * most_bytes_)
      return is_in_header ? http::error::header_limit : http::error::body_limit;
  }
  return error;
}

void HttpRequestReader::await_hang_up(std::function<void()> done) {
  unparsed_.clear();
  socket_.async_read_some(unparsed_.prepare(kHttpReadBytes),
                          [this, done = std::move(done)](error_code error, size_t) mutable {
                            error ? done() : await_hang_up(std::move(done));
                          });
}

}  // namespace skein
