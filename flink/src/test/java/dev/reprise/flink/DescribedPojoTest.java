package dev.reprise.flink;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Type;
import java.util.Map;
import org.apache.flink.api.common.typeinfo.TypeInfo;
import org.apache.flink.api.common.typeinfo.TypeInfoFactory;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.junit.jupiter.api.Test;

/** Classes with a transient field, whose {@link TypeInfo} lists their fields. */
@SuppressWarnings({"NullAway", "rawtypes"})
public class DescribedPojoTest {
  public static class Item {
    public String name = "tea";
  }

  @TypeInfo(OfBox.class)
  public static class Box<X> {
    public X content;
    transient String printed;
  }

  public static class OfBox extends TypeInfoFactory<Box> {
    @Override
    public TypeInformation<Box> createTypeInfo(Type type, Map<String, TypeInformation<?>> given) {
      return Types.POJO(Box.class, Map.of("content", given.get("X")));
    }
  }

  @Test
  void theTextNamesTheClassesInsideForAnUpgradeToCompare() {
    var box = new Box<Item>();
    box.content = new Item();
    assertThat(ObjectTextWriter.textOf(box, new FlinkType<Box<Item>>() {}.sharing))
        .contains(Item.class.getName() + "{name:'tea'}");
  }
}
