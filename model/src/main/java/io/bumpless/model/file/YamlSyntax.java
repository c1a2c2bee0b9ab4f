package io.bumpless.model.file;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.ReaderException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.schema.FailsafeSchema;

/** Converts YAML text to {@link Syntax}, with aliases and merge keys expanded. */
final class YamlSyntax {
  /** Nested aliases can expand a small file exponentially. */
  private static final int MAX_VALUE_COUNT = 2_000_000;

  private static final Set<String> NULL_SPELLINGS = Set.of("", "~", "null", "Null", "NULL");

  private int valueCount;

  private YamlSyntax() {}

  static Syntax parse(String text) {
    LoadSettings settings =
        LoadSettings.builder()
            .setSchema(new FailsafeSchema())
            .setCodePointLimit(Document.MAX_SIZE_BYTES)
            .setMaxAliasesForCollections(MAX_VALUE_COUNT)
            // The parser copies a token at each refill, which takes quadratic time for a long one.
            .setBufferSize(text.length() + 1)
            .build();
    try {
      return new Compose(settings)
          .composeString(text)
          .map(root -> new YamlSyntax().convertNode(root, 0))
          .orElse(new Syntax.Missing(1));
    } catch (MarkedYamlEngineException e) {
      throw new SyntaxException(getLine(e.getProblemMark()), e.getProblem());
    } catch (ReaderException e) {
      throw new SyntaxException(
          1 + (int) text.codePoints().limit(e.getPosition()).filter(each -> each == '\n').count(),
          "YAML does not allow the character U+%04X".formatted(e.getCodePoint()));
    } catch (StackOverflowError _) {
      // The parser is recursive, and has no depth limit of its own.
      throw new SyntaxException(1, "the document has more than " + Document.MAX_DEPTH + " levels");
    }
  }

  private Syntax convertNode(Node node, int depth) {
    if (++valueCount > MAX_VALUE_COUNT || depth > Document.MAX_DEPTH) {
      throw new SyntaxException(
          getLine(node.getStartMark()),
          "the document expands to more than %d values or %d levels"
              .formatted(MAX_VALUE_COUNT, Document.MAX_DEPTH));
    }
    int line = getLine(node.getStartMark());
    String tag = node.getTag().getValue();
    if (!tag.startsWith(Tag.PREFIX) && !tag.equals("!") && !node.getTag().equals(Tag.ENV_TAG)) {
      throw new SyntaxException(line, "the YAML tag " + tag + " is not supported");
    }
    return switch (node) {
      case MappingNode mapping -> new Syntax.Mapping(line, convertFields(mapping, depth + 1));
      case SequenceNode sequence ->
          new Syntax.Sequence(
              line,
              sequence.getValue().stream().map(item -> convertNode(item, depth + 1)).toList());
      case ScalarNode scalar
          when !scalar.isPlain() || !NULL_SPELLINGS.contains(scalar.getValue()) ->
          new Syntax.Scalar(line, scalar.getValue(), !scalar.isPlain());
      default -> new Syntax.Missing(line);
    };
  }

  private Map<String, Syntax> convertFields(MappingNode mapping, int depth) {
    Map<String, Syntax> fields = new LinkedHashMap<>();
    boolean hasMergeKey = false;
    for (NodeTuple field : mapping.getValue()) {
      if (!(field.getKeyNode() instanceof ScalarNode key)) {
        throw new SyntaxException(
            getLine(field.getKeyNode().getStartMark()), "the key is not text");
      }
      hasMergeKey |= key.isPlain() && key.getValue().equals("<<");
      if (fields.put(key.getValue(), convertNode(field.getValueNode(), depth)) != null) {
        throw new SyntaxException(getLine(key.getStartMark()), "duplicate key " + key.getValue());
      }
    }
    Syntax merged = hasMergeKey ? fields.remove("<<") : null;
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
      default -> throw new SyntaxException(source.line(), "the value of << is not a map");
    }
  }

  private static int getLine(Optional<Mark> mark) {
    return mark.map(Mark::getLine).orElse(0) + 1;
  }
}
