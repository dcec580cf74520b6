#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/http_request.hh"
// After that, which brings what Boost 1.74 lacks.
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/http/string_body.hpp>

namespace skein {

// One HTTP request and its answer, which may be a stream. Boost.Beast reads and frames the messages. No call
// blocks. For one thread.
class ApiConnection : public std::enable_shared_from_this<ApiConnection> {
 public:
  using Status = boost::beast::http::status;
  using Method = boost::beast::http::verb;
  struct Request {
    Method method{};
    std::string_view path, body, query;
  };
  // Calls begin_stream(), or reply() then or later.
  using Handler = std::function<void(ApiConnection& connection, const Request& request)>;

  explicit ApiConnection(boost::asio::ip::tcp::socket socket);

  void start(Handler handler);
  void reply(Status status, std::string json);
  void refuse_method(Method allowed);
  // Answers the OPTIONS request that a browser sends before some others.
  void offer_method(Method allowed);
  void begin_stream();
  // Does nothing unless this is a stream. A reader that falls far behind is cut off.
  void stream(std::string_view lines);
  // Ends a stream in good order, and closes.
  void finish();

  bool is_open() const { return socket_.is_open(); }

 private:
  using Response = boost::beast::http::response<boost::beast::http::string_body>;

  void read_header(Handler handler);
  void read_body(Handler handler);
  void handle(boost::system::error_code error, const Handler& handler);
  void reply(Response response);
  void wait_for_hang_up();
  void limit_wait();
  template <typename Buffers>
  void send(const Buffers& bytes);
  void flush();
  void close();

  boost::asio::ip::tcp::socket socket_;
  boost::asio::steady_timer deadline_;
  HttpRequestReader request_;
  boost::beast::flat_buffer unsent_;
  bool is_stream_ = false, is_chunked_ = false, is_replied_ = false, is_blocked_ = false;
  bool has_hung_up_ = false;
};

}  // namespace skein
