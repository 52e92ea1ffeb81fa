package vatkeep;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.NumericNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;

/** Has Jackson refuse the numbers that it would round or wrap, and pass references through. */
final class Exact extends SimpleModule {
  Exact() {
    read(List.of(Ref.class), node -> (Ref) ((POJONode) node).getPojo());
    read(List.of(String.class), node -> ((TextNode) node).textValue());
    read(List.of(Double.class, double.class), Exact::toDouble);
    read(List.of(Float.class, float.class), Exact::toFloat);
    read(List.of(Byte.class, byte.class), node -> decimal(node).byteValueExact());
    read(List.of(byte[].class), node -> ((BinaryNode) node).binaryValue());
    read(List.of(double[].class), node -> (double[]) array(node, double.class, Exact::toDouble));
    read(List.of(float[].class), node -> (float[]) array(node, float.class, Exact::toFloat));
    addSerializer(Ref.class, new JsonSerializer<>() {
      @Override
      public void serialize(Ref ref, JsonGenerator to, SerializerProvider all) throws IOException {
        to.writeEmbeddedObject(ref);
      }
    });
    addKeySerializer(Ref.class, new JsonSerializer<>() {
      @Override
      public void serialize(Ref ref, JsonGenerator to, SerializerProvider all) throws IOException {
        throw new IOException("a map's keys must be text or integers");
      }
    });
  }

  private <T> void read(List<Class<T>> types, Function<JsonNode, T> convert) {
    types.forEach(type -> addDeserializer(type, new JsonDeserializer<T>() {
      @Override
      public T deserialize(JsonParser from, DeserializationContext context) throws IOException {
        try {
          return convert.apply(context.readTree(from));
        } catch (ArithmeticException | ClassCastException e) {
          return context.reportInputMismatch(type, "it does not fit a %s", type.getSimpleName());
        }
      }

      @Override
      public T getNullValue(DeserializationContext context) throws JsonMappingException {
        return type.isPrimitive() ? context.reportInputMismatch(type, "null is no %s", type) : null;
      }
    }));
  }

  private static Object array(JsonNode node, Class<?> type, Function<JsonNode, ?> convert) {
    Object items = Array.newInstance(type, ((ArrayNode) node).size());
    for (int i = 0; i < node.size(); i++) {
      Array.set(items, i, convert.apply(node.get(i)));
    }
    return items;
  }

  private static BigDecimal decimal(JsonNode node) {
    return ((NumericNode) node).decimalValue();
  }

  private static double toDouble(JsonNode node) {
    double nearest = node.doubleValue();
    if (!node.isFloatingPointNumber() && decimal(node).compareTo(new BigDecimal(nearest)) != 0) {
      throw new ArithmeticException();
    }
    return nearest;
  }

  /** A float comes as its exact value from a vat, and as its shortest digits from a client. */
  private static float toFloat(JsonNode node) {
    double wide = toDouble(node);
    float narrow = (float) wide;
    if (Double.compare(narrow, wide) != 0 && Double.parseDouble(Float.toString(narrow)) != wide) {
      throw new ArithmeticException();
    }
    return narrow;
  }
}
