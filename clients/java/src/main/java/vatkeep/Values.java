package vatkeep;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.Base64;
import java.util.Map;
import java.util.regex.Pattern;

/** Java values to and from the gateway's JSON. A value is read exactly, or not at all. */
final class Values {
  static final JsonMapper JSON = JsonMapper.builder()
      .addModule(new Exact())
      .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
      .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
      .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
      .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
      .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
      .build();
  private static final Pattern SPECIAL = Pattern.compile("\\$+(?:ref|bytes|map|float)");

  private Values() {}

  static byte[] encode(Object value) {
    ByteArrayBuilder text = new ByteArrayBuilder();
    try (JsonGenerator to = JSON.createGenerator(text)) {
      write(JSON.valueToTree(value), to);
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    return text.toByteArray();
  }

  static <T> T decode(JsonNode plain, Type type) {
    try {
      return JSON.readValue(JSON.treeAsTokens(enrich(plain)), JSON.constructType(type));
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private static void write(JsonNode node, JsonGenerator to) throws IOException {
    if (node.isObject()) {
      to.writeStartObject();
      for (Map.Entry<String, JsonNode> field : fields(node)) {
        to.writeFieldName(checked((isSpecial(field.getKey()) ? "$" : "") + field.getKey()));
        write(field.getValue(), to);
      }
      to.writeEndObject();
    } else if (node.isArray()) {
      to.writeStartArray();
      for (JsonNode item : node) {
        write(item, to);
      }
      to.writeEndArray();
    } else if (node.isTextual()) {
      to.writeString(checked(node.textValue()));
    } else if (node instanceof POJONode held && held.getPojo() instanceof Ref ref) {
      writeForm("$ref", ref.token(), to);
    } else if (node.isBinary()) {
      writeForm("$bytes", node.asText(), to);
    } else if ((node.isDouble() || node.isFloat()) && !Double.isFinite(node.doubleValue())) {
      writeForm("$float", node.asText().replace("Infinity", "inf"), to);
    } else if (node.isBigDecimal() || node.isPojo()) {
      throw new IOException("a BigDecimal or raw JSON cannot be sent; use an integer or a double");
    } else {
      node.serialize(to, JSON.getSerializerProviderInstance());
    }
  }

  private static void writeForm(String name, String text, JsonGenerator to) throws IOException {
    to.writeStartObject();
    to.writeStringField(name, text);
    to.writeEndObject();
  }

  private static String checked(String text) throws IOException {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i)) && text.codePointAt(i++) <= Character.MAX_VALUE) {
        throw new IOException("text with a lone surrogate cannot be sent");
      }
    }
    return text;
  }

  private static JsonNode enrich(JsonNode node) {
    if (node.isArray()) {
      ArrayNode items = JSON.createArrayNode();
      node.forEach(item -> items.add(enrich(item)));
      return items;
    } else if (!node.isObject()) {
      return node;
    } else if (node.has("$bytes")) {
      return new BinaryNode(Base64.getDecoder().decode(node.get("$bytes").asText()));
    } else if (node.has("$float")) {
      String name = node.get("$float").asText();
      return new DoubleNode(Double.parseDouble(name.replace("inf", "Infinity")));
    } else if (node.has("$map")) {
      return enrich(node.get("$map"));
    }
    JsonNode ref = node.has("$ref") ? new POJONode(new Ref(node.get("$ref").asText())) : null;
    if (ref != null && node.size() == 1) {
      return ref;
    }
    ObjectNode rich = JSON.createObjectNode();
    for (Map.Entry<String, JsonNode> field : fields(node)) {
      String key = field.getKey();
      JsonNode item = key.equals("$ref") ? ref : enrich(field.getValue());
      // Beside a reference, a vat's own keys keep their extra `$`, so that none takes its place.
      rich.set(ref == null && isSpecial(key) ? key.substring(1) : key, item);
    }
    return rich;
  }

  private static Iterable<Map.Entry<String, JsonNode>> fields(JsonNode node) {
    return node::fields;
  }

  private static boolean isSpecial(String key) {
    return key.startsWith("$") && SPECIAL.matcher(key).matches();
  }
}
