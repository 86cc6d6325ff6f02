package dev.reprise.state.run;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Random;
import org.junit.jupiter.api.Test;

class HashRangeTest {
  @Test
  void guessingFindsWhatABinarySearchDoes() {
    var random = new Random(1);
    for (int trial = 0; trial < 2000; trial++) {
      long[] hashes = new long[random.nextInt(40)];
      long step = 1L << random.nextInt(57);
      long at = random.nextLong() >>> 1;
      for (int i = 0; i < hashes.length; i++) {
        hashes[i] = at += trial % 2 == 0 ? step : 1 + random.nextLong(step);
      }
      float density = HashRange.density(hashes);
      for (long near : hashes) {
        for (long hash : new long[] {near - 1, near, near + 1, 0, -1, random.nextLong()}) {
          assertEquals(HashRange.floor(hashes, hash), HashRange.floorOfEven(hashes, hash, density));
        }
      }
    }
  }
}
