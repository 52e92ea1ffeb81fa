package vatkeep;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HoldingTest {
  @Test
  void theFirstMarkWaitsBehindNoRequest() {
    List<Long> written = new ArrayList<>();
    Holding holding = new Holding((id, request) -> written.add(id));
    holding.offer(1, new byte[0]);
    holding.offer(2, new byte[0]);
    holding.release();
    holding.offer(3, new byte[0]);
    assertEquals(List.of(Holding.MARK_ID, 1L, 2L, 3L), written);
  }
}
