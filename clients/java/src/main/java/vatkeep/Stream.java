package vatkeep;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import jdk.net.ExtendedSocketOptions;

/** A socket to one copy, upgraded to a stream. Only a copy that is serving agrees, or a relay. */
final class Stream {
  static final long NOW = -1;
  private static final int CONNECT_MS = 5_000;
  /** A copy holds a standby's request for this long. */
  private static final int STANDBY_MS = 20_000;
  private static final int MAX_RESPONSE_BYTES = 64 << 10;

  final Address address;
  final boolean isRelayed;
  long term;
  InputStream input;
  OutputStream output;
  private final Socket tcp = new Socket();

  Stream(Address address, boolean isRelayed) {
    this.address = address;
    this.isRelayed = isRelayed;
  }

  /** Returns why not, or null. Unless after is NOW, the copy waits for a later term. */
  Failure open(long after, Supplier<SSLSocketFactory> trust) {
    try {
      tcp.setTcpNoDelay(true);
      // Or the system goes on sending after a close, and a request that was given up runs later.
      tcp.setSoLinger(true, 0);
      // A standby writes nothing, so only a probe draws a reset from a machine that has rebooted.
      tcp.setKeepAlive(true);
      if (tcp.supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
        tcp.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 1);
        tcp.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 1);
      }
      tcp.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_MS);
      tcp.setSoTimeout(CONNECT_MS + (after == NOW ? 0 : STANDBY_MS));
      Socket socket = address.isTls() ? secure(trust.get()) : tcp;
      input = new BufferedInputStream(socket.getInputStream());
      output = new BufferedOutputStream(socket.getOutputStream(), 32 << 10);
      return upgrade(after);
    } catch (IOException | IllegalArgumentException e) {
      boolean isUntrusted = e.getCause() instanceof CertificateException;
      String what = isUntrusted ? "cannot trust " : "cannot reach ";
      return Failure.unavailable(what + address + ": " + e.getMessage(), !isUntrusted);
    }
  }

  /** Also wakes the threads that use it. */
  void reset() {
    try {
      tcp.close();
    } catch (IOException e) {
      // It is closed all the same.
    }
  }

  private Socket secure(SSLSocketFactory trust) throws IOException {
    SSLSocket socket = (SSLSocket) trust.createSocket(tcp, address.host(), address.port(), true);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    socket.setSSLParameters(parameters);
    socket.startHandshake();
    return socket;
  }

  private Failure upgrade(long after) throws IOException {
    String request = "GET /v1/stream" + (after == NOW ? "" : "?after=" + after) + " HTTP/1.1\r\n"
        + "Host: " + address + "\r\n"
        + (isRelayed ? "Vatkeep-Relay: 1\r\n" : "")
        + "Vatkeep-Order: method\r\nConnection: upgrade\r\nUpgrade: vatkeep-stream/1\r\n\r\n";
    output.write(request.getBytes(StandardCharsets.UTF_8));
    output.flush();
    String head = readHead();
    if (head.startsWith("HTTP/1.1 101")) {
      term = header(head, "vatkeep-term");
      tcp.setSoTimeout(0);
      return null;
    }
    int length = (int) Math.min(header(head, "content-length"), MAX_RESPONSE_BYTES);
    try {
      JsonNode body = Values.JSON.readTree(input.readNBytes(length));
      if (body.path("error").isObject()) {
        return Values.JSON.treeToValue(body.get("error"), Failure.class);
      }
    } catch (JsonProcessingException e) {
      // It is a proxy's own page.
    }
    throw new IOException("it is not a kernel: " + head.lines().findFirst().orElseThrow());
  }

  private String readHead() throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
      int next = input.read();
      if (next < 0 || head.length() > MAX_RESPONSE_BYTES) {
        throw new IOException("it gave no answer in HTTP");
      }
      head.append((char) next);
    }
    return head.toString();
  }

  private static long header(String head, String name) {
    Matcher match = Pattern.compile("(?im)^" + name + ":\\s*(\\d{1,18})").matcher(head);
    return match.find() ? Long.parseLong(match.group(1)) : 0;
  }
}
