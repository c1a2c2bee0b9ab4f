package io.bumpless.model.file;

import java.io.ByteArrayInputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Converts YAML text to {@link Syntax}, with aliases and merge keys expanded. */
final class YamlSyntax {
  /** Nested aliases can expand a small file exponentially. */
  private static final int MAX_VALUE_COUNT = 2_000_000;

  private int valueCount;

  private YamlSyntax() {}

  static Syntax parse(byte[] bytes) {
    LoaderOptions options = new LoaderOptions();
    options.setCodePointLimit(Document.MAX_SIZE_BYTES);
    options.setNestingDepthLimit(Document.MAX_DEPTH);
    options.setMaxAliasesForCollections(MAX_VALUE_COUNT);
    Node root = new Yaml(options).compose(new UnicodeReader(new ByteArrayInputStream(bytes)));
    return root == null ? new Syntax.Missing(1) : new YamlSyntax().convertNode(root, 0);
  }

  private Syntax convertNode(Node node, int depth) {
    if (++valueCount > MAX_VALUE_COUNT || depth > Document.MAX_DEPTH) {
      throw new YAMLException(
          "the document expands to more than %d values or %d levels"
              .formatted(MAX_VALUE_COUNT, Document.MAX_DEPTH));
    }
    int line = getLine(node);
    return switch (node) {
      case MappingNode mapping -> new Syntax.Mapping(line, convertFields(mapping, depth + 1));
      case SequenceNode sequence ->
          new Syntax.Sequence(
              line,
              sequence.getValue().stream().map(item -> convertNode(item, depth + 1)).toList());
      case ScalarNode scalar when !scalar.getTag().equals(Tag.NULL) ->
          new Syntax.Scalar(line, scalar.getValue(), !scalar.isPlain());
      default -> new Syntax.Missing(line);
    };
  }

  private Map<String, Syntax> convertFields(MappingNode mapping, int depth) {
    Map<String, Syntax> fields = new LinkedHashMap<>();
    for (NodeTuple field : mapping.getValue()) {
      if (!(field.getKeyNode() instanceof ScalarNode key)) {
        throw new YAMLException("the key at line " + getLine(field.getKeyNode()) + " is not text");
      }
      if (fields.put(key.getValue(), convertNode(field.getValueNode(), depth)) != null) {
        throw new YAMLException("duplicate key " + key.getValue() + " at line " + getLine(key));
      }
    }
    Syntax merged = fields.remove("<<");
    if (merged != null) {
      mergeFields(merged, fields);
    }
    return fields;
  }

  private static void mergeFields(Syntax source, Map<String, Syntax> target) {
    switch (source) {
      case Syntax.Mapping mapping -> mapping.fields().forEach(target::putIfAbsent);
      case Syntax.Sequence sequence ->
          sequence.elements().forEach(item -> mergeFields(item, target));
      default ->
          throw new YAMLException("the value of << at line " + source.line() + " is not a map");
    }
  }

  private static int getLine(Node node) {
    return node.getStartMark().getLine() + 1;
  }
}
