package vatkeep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class ValuesTest {
  private static final String TOKEN = "07".repeat(16);

  private static Object read(String json, Class<?> type) throws IOException {
    return Values.decode(Values.JSON.readTree(json), type);
  }

  private static String write(Object value) {
    return new String(Values.encode(value), StandardCharsets.UTF_8);
  }

  @Test
  void anOrderKeepsEachOfItsTermsWhicheverComesFirst() {
    Core.Details details = Values.decode(Values.JSON.createObjectNode(), Core.Details.class);
    List<UnaryOperator<Bank.Order>> steps = List.of(
        it -> it.withReference("rent"), it -> it.withName("Bo"), it -> it.queuedUntil(7, 1),
        it -> it.withDeadline(5), it -> it.withDetails(details));
    Bank.Order order = new Bank.Order("p", 1, "bo@south", 100);
    steps.forEach(one -> steps.forEach(other ->
        assertEquals(one.apply(other.apply(order)), other.apply(one.apply(order)))));
  }

  @Test
  void noticesTellOfRestores() throws IOException {
    String page = "{\"rows\":[],\"next\":\"1-2\",\"more\":false,\"last_shared\":2}";
    assertEquals(2L, ((Bank.Notices) read(page, Bank.Notices.class)).lastShared());
  }

  @Test
  void whatDoesNotFitItsTypeIsAnError() {
    Map.of(
        long.class, List.of("9223372036854775808", "1.5", "null", "\"1\"", "true"),
        Integer.class, List.of("2147483648", "\"\""),
        Short.class, List.of("32768"),
        byte.class, List.of("200"),
        double.class, List.of("9007199254740993", "null", "\"1\""),
        Float.class, List.of("1e300", "16777217", "0.3333333333333333"),
        double[].class, List.of("[9007199254740993]"),
        byte[].class, List.of("\"AAAA\""),
        String.class, List.of("1", "{\"$bytes\":\"AAAA\"}", "{\"$ref\":\"" + TOKEN + "\"}"),
        Ledger.Balance.class, List.of("{\"account\":1,\"held\":0,\"incoming\":0}")
    ).forEach((type, texts) -> texts.forEach(text ->
        assertThrows(IllegalArgumentException.class, () -> read(text, type), type + " " + text)));
  }

  @Test
  void numbersKeepEveryDigit() throws IOException {
    assertEquals(Long.MIN_VALUE, read(write(Long.MIN_VALUE), long.class));
    BigInteger wide = BigInteger.TWO.pow(128).subtract(BigInteger.ONE);
    assertEquals(wide, read(write(wide), Object.class));
    for (float value : new float[] {0.1f, Float.NaN, Float.NEGATIVE_INFINITY}) {
      assertEquals(value, read(write(value), float.class));
    }
  }

  @Test
  void keysThatLookSpecialStayText() throws IOException {
    Map<String, Object> value = Map.of("$bytes", "text", "$$map", 1, "$price", new Ref(TOKEN));
    assertEquals(value, read(write(value), Object.class));
  }

  @Test
  void whatWouldArriveChangedIsNotSent() {
    String half = String.valueOf(Character.MIN_HIGH_SURROGATE);
    for (Object value : List.of(new BigDecimal("0.1"), half, Map.of(new Ref(TOKEN), 1))) {
      assertThrows(IllegalArgumentException.class, () -> write(value));
    }
  }

  @Test
  void tokensAreNotPrinted() {
    assertFalse(new Ref(TOKEN).toString().contains(TOKEN));
    String url = "ftp://a b/v1/refs/" + TOKEN;
    Exception error = assertThrows(IllegalArgumentException.class, () -> new Client(url));
    assertFalse(error.getMessage().contains(TOKEN));
  }
}
