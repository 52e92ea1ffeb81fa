package vatkeep;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import java.io.IOException;
import java.math.BigInteger;

/** Reads a deadline, which a payer chooses. One past the range of a long is given as its end. */
final class Deadline extends JsonDeserializer<Long> {
  @Override
  public Long deserialize(JsonParser from, DeserializationContext context) throws IOException {
    BigInteger time = context.readValue(from, BigInteger.class);
    return time.min(BigInteger.valueOf(Long.MAX_VALUE)).longValueExact();
  }
}
