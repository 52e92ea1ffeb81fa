package vatkeep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DialTest {
  /** Dials a socket of its own. */
  static final class Program {
    public static void main(String[] arguments) throws Exception {
      try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
        new Dial().connect(Address.parse("127.0.0.1:" + server.getLocalPort())).close();
      }
    }
  }

  @Test
  void connectsInProgramsThatHaveOnlyTheBaseModule() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String path = System.getProperty("java.class.path");
    Process program =
        new ProcessBuilder(java, "--limit-modules=java.base", "-cp", path, Program.class.getName())
            .start();
    try {
      assertTrue(program.waitFor(60, TimeUnit.SECONDS));
      assertEquals(0, program.exitValue(), new String(program.getErrorStream().readAllBytes()));
    } finally {
      program.destroy();
    }
  }
}
