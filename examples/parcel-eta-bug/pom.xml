<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.reprise</groupId>
    <artifactId>reprise-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>parcel-eta-bug</artifactId>
  <description>parcel-eta with a bug that shows only when one scan of a parcel overtakes another.</description>

  <dependencies>
    <dependency>
      <groupId>dev.reprise</groupId>
      <artifactId>parcel-eta</artifactId>
      <version>${project.version}</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>dev.reprise</groupId>
      <artifactId>reprise-api</artifactId>
      <version>${project.version}</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <build>
    <!-- Everything but Pace comes from parcel-eta. -->
    <resources>
      <resource>
        <directory>../parcel-eta/target/classes</directory>
        <excludes>
          <exclude>**/Pace.class</exclude>
        </excludes>
      </resource>
    </resources>
  </build>
</project>
