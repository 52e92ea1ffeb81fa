package vatkeep;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.util.Optional;

/** Where one copy of a kernel serves its clients. */
record Address(boolean isTls, String host, int port) {
  /** Takes an address or a capability URL. The error leaves it out, since it may hold a token. */
  static Address parse(String text) {
    return tryParse(text.contains("//") ? text.strip() : "http://" + text.strip()).orElseThrow(
        () -> new IllegalArgumentException("an address is http://HOST:PORT or https://HOST:PORT"));
  }

  static Optional<Address> tryParse(String text) {
    try {
      URL url = new URI(text).toURL();
      int port = url.getPort() < 0 ? url.getDefaultPort() : url.getPort();
      return url.getProtocol().matches("https?") && !url.getHost().isEmpty() && port <= 0xffff
          ? Optional.of(new Address(url.getProtocol().equals("https"), url.getHost(), port))
          : Optional.empty();
    } catch (URISyntaxException | IOException | IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
