package vatkeep;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** A socket to one copy, upgraded to a stream. Only a copy that is serving agrees, or a relay. */
final class Stream {
  static final long NOW = -1;
  /** A copy holds a standby's request for this long. */
  private static final int STANDBY_MS = 20_000;
  private static final int MAX_RESPONSE_BYTES = 64 << 10;

  final Address address;
  final boolean isRelayed;
  long term;
  /** The kernel's ID and then its copies' addresses, if it has copies. */
  List<String> copies;
  /** When it was granted, or null if it would refuse ages, as a kernel before 0.8 does. */
  Long openedMs;
  InputStream input;
  OutputStream output;
  private final Dial dial = new Dial();

  Stream(Address address, boolean isRelayed) {
    this.address = address;
    this.isRelayed = isRelayed;
  }

  /**
   * Returns why not, or null. Unless after is NOW, the copy waits for a later term. Unless kernel
   * is "*", one with another ID refuses.
   */
  Failure open(long after, String kernel, Supplier<SSLSocketFactory> trust) {
    try {
      Socket tcp = dial.connect(address);
      tcp.setSoTimeout(Dial.CONNECT_MS + (after == NOW ? 0 : STANDBY_MS));
      Socket socket = address.isTls() ? secure(tcp, trust.get()) : tcp;
      input = new BufferedInputStream(socket.getInputStream());
      output = new BufferedOutputStream(socket.getOutputStream(), 32 << 10);
      Failure refusal = upgrade(after, kernel);
      tcp.setSoTimeout(0);
      return refusal;
    } catch (IOException | IllegalArgumentException e) {
      boolean isUntrusted = e.getCause() instanceof CertificateException;
      String what = isUntrusted ? "cannot trust " : "cannot reach ";
      return Failure.unavailable(what + address + ": " + e.getMessage(), !isUntrusted);
    }
  }

  /** Also wakes the threads that use it. */
  void reset() {
    dial.reset();
  }

  private Socket secure(Socket tcp, SSLSocketFactory trust) throws IOException {
    SSLSocket socket = (SSLSocket) trust.createSocket(tcp, address.host(), address.port(), true);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    socket.setSSLParameters(parameters);
    socket.startHandshake();
    return socket;
  }

  private Failure upgrade(long after, String kernel) throws IOException {
    String request = "GET /v1/stream" + (after == NOW ? "" : "?after=" + after) + " HTTP/1.1\r\n"
        + "Host: " + address + "\r\n"
        + (isRelayed ? "Vatkeep-Relay: 1\r\n" : "")
        + "Vatkeep-Pulse: 1\r\nVatkeep-Copies: " + kernel + "\r\n"
        + "Vatkeep-Order: method\r\nConnection: upgrade\r\nUpgrade: vatkeep-stream/1\r\n\r\n";
    output.write(request.getBytes(StandardCharsets.UTF_8));
    output.flush();
    String head = readHead();
    if (head.startsWith("HTTP/1.1 101")) {
      term = number(head, "vatkeep-term");
      copies = List.of(header(head, "vatkeep-copies", ".*").split(" "));
      openedMs = number(head, "vatkeep-age") > 0 ? Doubts.nowMs() : null;
      return null;
    }
    int length = (int) Math.min(number(head, "content-length"), MAX_RESPONSE_BYTES);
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

  private static long number(String head, String name) {
    return Long.parseLong("0" + header(head, name, "\\d{1,18}"));
  }

  private static String header(String head, String name, String form) {
    Matcher match = Pattern.compile("(?im)^" + name + ":\\s*(" + form + ")").matcher(head);
    return match.find() ? match.group(1) : "";
  }
}
