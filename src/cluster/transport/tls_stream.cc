#include "cluster/transport/tls_stream.hh"

#include <poll.h>

#include <array>

#include "cluster/transport/socket.hh"

namespace skein {
namespace {

// One recv fills this, however many records that is.
constexpr size_t kReadAhead = 128 << 10;

bool is_distrust(int reason) {
  return reason == SSL_R_CERTIFICATE_VERIFY_FAILED || reason == SSL_R_PEER_DID_NOT_RETURN_A_CERTIFICATE ||
         reason == SSL_R_TLSV1_ALERT_UNKNOWN_CA || reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR ||
         reason == SSL_R_SSLV3_ALERT_BAD_CERTIFICATE;
}

std::string common_name(const X509* certificate) {
  std::array<char, 128> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(), name.size());
  return name.data();
}

}  // namespace

TlsStream::TlsStream(const Credentials& self, FileDescriptor socket, Role role)
    : records_(std::move(socket)), session_(check_openssl(SSL_new(self.context()))) {
  BIO* const layer = check_openssl(BIO_new(socket_layer()));
  BIO_set_data(layer, this);
  BIO_set_init(layer, 1);
  SSL_set_bio(session_.get(), layer, layer);
  SSL_set_read_ahead(session_.get(), 1);
  SSL_set_default_read_buffer_len(session_.get(), kReadAhead);
  role == Role::kDialer ? SSL_set_connect_state(session_.get()) : SSL_set_accept_state(session_.get());
}

const BIO_METHOD* TlsStream::socket_layer() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* const made = check_openssl(BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "skein"));
    BIO_meth_set_write(made, &gather);
    BIO_meth_set_read(made, &fetch);
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return made;
  }();
  return method;
}

int TlsStream::gather(BIO* layer, const char* bytes, int size) {
  static_cast<TlsStream*>(BIO_get_data(layer))->records_.append({bytes, static_cast<size_t>(size)});
  return size;
}

int TlsStream::fetch(BIO* layer, char* into, int size) {
  TlsStream& stream = *static_cast<TlsStream*>(BIO_get_data(layer));
  BIO_clear_retry_flags(layer);
  try {
    if (const size_t count = stream.records_.receive({into, static_cast<size_t>(size)}))
      return static_cast<int>(count);
    BIO_set_retry_read(layer);
  } catch (const WireError& error) {
    stream.receive_error_ = error.what();
  }
  return -1;
}

void TlsStream::throw_unless_waiting(int result) {
  const int kind = SSL_get_error(session_.get(), result);
  if (kind == SSL_ERROR_WANT_READ) return;
  const int reason = ERR_GET_REASON(ERR_peek_last_error());
  const std::string detail = take_openssl_error();
  if (!receive_error_.empty()) throw WireError(receive_error_);
  if (kind != SSL_ERROR_SSL) throw WireError("the connection was closed");
  records_.flush();  // Sends the TLS alert that tells the other end why.
  if (is_distrust(reason)) throw Refused("the two ends' credentials are not from the same cluster");
  throw WireError("TLS: " + detail);
}

void TlsStream::shake_hands(Deadline deadline) {
  while (const short events = advance_handshake()) {
    if (!wait_for(records_.descriptor(), events, deadline)) throw Unanswered("no answer in time");
  }
}

short TlsStream::advance_handshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(session_.get());
  if (result != 1) throw_unless_waiting(result);
  if (!records_.flush()) return POLLOUT;
  if (result != 1) return POLLIN;
  peer_ = common_name(check_openssl(SSL_get0_peer_certificate(session_.get())));
  return 0;
}

void TlsStream::encrypt(std::string_view bytes) {
  size_t taken = 0;
  if (SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &taken) != 1) {
    throw WireError("TLS: " + take_openssl_error());
  }
}

size_t TlsStream::decrypt(std::span<char> into) {
  size_t count = 0;
  // Otherwise SSL_get_error would report another call's failure.
  if (ERR_peek_error() != 0) ERR_clear_error();
  const int result = SSL_read_ex(session_.get(), into.data(), into.size(), &count);
  if (result != 1) throw_unless_waiting(result);
  return count;
}

}  // namespace skein
